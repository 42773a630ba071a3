package dev.leasehold.script.graal;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Throws an error in a thread that polls no stop request, as a debugger does: with {@code
 * StopThread} of the JVM Tool Interface. It calls the JVM's function tables directly, so it needs
 * no native library. The indexes are those of {@code jni.h} and {@code jvmti.h}, and pointers have
 * 64 bits.
 */
@SuppressWarnings("restricted") // Every launcher passes --enable-native-access.
public final class ThreadStopper {
  private static final Logger LOGGER = LoggerFactory.getLogger(ThreadStopper.class);
  private static final int VM_GET_ENV = 6;
  private static final int JNI_VERSION = 0x00010008;
  private static final int JNI_FIND_CLASS = 6;
  private static final int JNI_NEW_GLOBAL_REF = 21;
  private static final int JNI_DELETE_GLOBAL_REF = 22;
  private static final int JNI_GET_OBJECT_CLASS = 31;
  private static final int JNI_GET_FIELD_ID = 94;
  private static final int JNI_GET_OBJECT_FIELD = 95;
  private static final int JNI_GET_STATIC_METHOD_ID = 113;
  private static final int JNI_CALL_STATIC_OBJECT_METHOD_A = 116;
  private static final int JVMTI_VERSION = 0x30010200;
  private static final int JVMTI_STOP_THREAD = 6;
  private static final int JVMTI_ADD_CAPABILITIES = 141;
  private static final int JVMTI_CAN_SIGNAL_THREAD = 1 << 10;

  /** The JVM generates a class for a method handle on its 128th call. */
  private static final int WARM_UP_CALL_COUNT = 256;

  // Guarded by the class's monitor, which the thread that waits for a Request holds.
  private static @Nullable MethodHandle downcall;
  private static long machine;
  private static long jvmti;

  private ThreadStopper() {}

  /** Links the native calls, which takes too long to do while a script fills the heap. */
  public static synchronized void linkFunctions() {
    if (downcall != null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      // A C function ignores surplus arguments, so one descriptor serves all.
      downcall =
          Linker.nativeLinker()
              .downcallHandle(
                  FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));
      String libraryFile = System.mapLibraryName("jvm");
      Path path =
          Path.of(
              System.getProperty("java.home"),
              libraryFile.endsWith(".dll") ? "bin" : "lib",
              "server",
              libraryFile);
      MemorySegment listMachines =
          SymbolLookup.libraryLookup(path, arena).findOrThrow("JNI_GetCreatedJavaVMs");
      long buffer = arena.allocate(JAVA_LONG, 2).address();
      for (int count = 0; count < WARM_UP_CALL_COUNT; count++) {
        checkStatus(
            "JNI_GetCreatedJavaVMs", callAddress(listMachines, buffer, 1, buffer + Long.BYTES, 0));
      }
      machine = readPointer(buffer);
    } catch (Throwable failure) {
      LOGGER.warn("This JVM cannot stop a script that is stuck in a built-in", failure);
    }
  }

  /**
   * Makes {@code target} throw {@code error} at its next safepoint. Returns false if this JVM
   * cannot do that.
   */
  static synchronized boolean throwInThread(Thread target, Error error)
      throws InterruptedException {
    linkFunctions();
    if (machine == 0) {
      return false;
    }
    Request request = new Request(target, error);
    request.start();
    request.join();
    return request.hasSucceeded;
  }

  /** A downcall cannot pass objects, so JNI reads them from the fields of the current thread. */
  private static final class Request extends Thread {
    final Thread targetThread;
    final Error thrownError;
    boolean hasSucceeded;
    private final List<Long> globalReferences = new ArrayList<>();
    private long jni;

    Request(Thread targetThread, Error thrownError) {
      super("script-stopper");
      this.targetThread = targetThread;
      this.thrownError = thrownError;
      setDaemon(true);
    }

    @Override
    public void run() {
      try (Arena arena = Arena.ofConfined()) {
        openEnvironments(arena);
        stopTarget(arena);
        hasSucceeded = true;
        for (long reference : globalReferences) {
          callFunction(jni, JNI_DELETE_GLOBAL_REF, reference, 0, 0);
        }
      } catch (Throwable failure) {
        LOGGER.error(
            "Cannot stop thread {} for {}",
            targetThread.getName(),
            thrownError.getMessage(),
            failure);
      }
    }

    private void openEnvironments(Arena arena) throws Throwable {

      MemorySegment output = arena.allocate(JAVA_LONG);

      checkStatus("GetEnv", callFunction(machine, VM_GET_ENV, output.address(), JNI_VERSION, 0));
      jni = output.get(JAVA_LONG, 0);
      if (jvmti == 0) {
        checkStatus(
            "GetEnv", callFunction(machine, VM_GET_ENV, output.address(), JVMTI_VERSION, 0));
        jvmti = output.get(JAVA_LONG, 0);
      }
      MemorySegment capabilities = arena.allocateFrom(JAVA_INT, JVMTI_CAN_SIGNAL_THREAD, 0, 0, 0);
      checkStatus(
          "AddCapabilities",
          callFunction(jvmti, JVMTI_ADD_CAPABILITIES, capabilities.address(), 0, 0));
    }

    private void stopTarget(Arena arena) throws Throwable {
      long threadClass =
          fetchObject(JNI_FIND_CLASS, arena.allocateFrom("java/lang/Thread").address(), 0);
      long method =
          findMember(
              arena,
              JNI_GET_STATIC_METHOD_ID,
              threadClass,
              "currentThread",
              "()Ljava/lang/Thread;");
      long request = fetchObject(JNI_CALL_STATIC_OBJECT_METHOD_A, threadClass, method);
      long requestClass = fetchObject(JNI_GET_OBJECT_CLASS, request, 0);
      long threadField =
          findMember(arena, JNI_GET_FIELD_ID, requestClass, "targetThread", "Ljava/lang/Thread;");
      long errorField =
          findMember(arena, JNI_GET_FIELD_ID, requestClass, "thrownError", "Ljava/lang/Error;");
      long thread = fetchObject(JNI_GET_OBJECT_FIELD, request, threadField);
      long error = fetchObject(JNI_GET_OBJECT_FIELD, request, errorField);
      checkStatus("StopThread", callFunction(jvmti, JVMTI_STOP_THREAD, thread, error, 0));
    }

    private long findMember(
        Arena arena, int functionIndex, long owner, String name, String signature)
        throws Throwable {
      return checkPointer(
          functionIndex,
          callFunction(
              jni,
              functionIndex,
              owner,
              arena.allocateFrom(name).address(),
              arena.allocateFrom(signature).address()));
    }

    /**
     * Returns a JNI function's result as a global reference. A local reference ends when any {@code
     * native} method returns on this thread, so nothing but the linked method handle may run
     * between the two calls.
     */
    private long fetchObject(int functionIndex, long first, long second) throws Throwable {
      MemorySegment createGlobalReference = findFunction(jni, JNI_NEW_GLOBAL_REF);
      long localReference = callFunction(jni, functionIndex, first, second, 0);
      long reference = callAddress(createGlobalReference, jni, localReference, 0, 0);
      globalReferences.add(checkPointer(functionIndex, reference));
      return reference;
    }
  }

  private static long callFunction(
      long environment, int functionIndex, long first, long second, long third) throws Throwable {
    return callAddress(findFunction(environment, functionIndex), environment, first, second, third);
  }

  private static long callAddress(
      MemorySegment function, long receiver, long first, long second, long third) throws Throwable {
    return (long) requireNonNull(downcall).invokeExact(function, receiver, first, second, third);
  }

  private static MemorySegment findFunction(long environment, int functionIndex) {
    return MemorySegment.ofAddress(
        readPointer(readPointer(environment) + (long) functionIndex * Long.BYTES));
  }

  private static long readPointer(long address) {
    return MemorySegment.ofAddress(address).reinterpret(Long.BYTES).get(JAVA_LONG, 0);
  }

  private static long checkPointer(int functionIndex, long pointer) {
    if (pointer == 0) {
      throw new IllegalStateException("JNI function " + functionIndex + " returned NULL");
    }
    return pointer;
  }

  private static void checkStatus(String functionName, long status) {
    if ((int) status != 0) {
      throw new IllegalStateException(functionName + " returned status " + (int) status);
    }
  }
}
