package dev.leasehold.transport.machine;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Linux's scheduling calls, for which Java has no methods. */
final class LinuxThreads {
  /** The ID that stands for the calling thread. */
  static final int CURRENT_THREAD_ID = 0;

  private static final int MASK_BYTES = 1024;
  private static final int PRIO_PROCESS = 0;

  private LinuxThreads() {}

  /** Returns the CPUs that the current thread may use. */
  static BitSet getAffinity() {
    return callWithMask("sched_getaffinity", new BitSet());
  }

  /** Restricts the current thread, and those that it starts, to {@code cpus}. */
  static void setAffinity(BitSet cpus) {
    callWithMask("sched_setaffinity", cpus);
  }

  /**
   * Sets the nice value of a thread, and of those that it starts. Without privileges, a value that
   * is already higher stays.
   */
  static void setNiceValue(int threadId, int niceValue) {
    callFunction(
        "setpriority",
        new ValueLayout[] {ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT},
        PRIO_PROCESS,
        threadId,
        niceValue);
  }

  /** Returns the IDs of this process's threads whose name starts with {@code namePrefix}. */
  static List<Integer> findThreadIds(String namePrefix) {
    List<Integer> threadIds = new ArrayList<>();
    for (File directory : requireNonNull(new File("/proc/self/task").listFiles())) {
      try {
        if (Files.readString(directory.toPath().resolve("comm")).startsWith(namePrefix)) {
          threadIds.add(Integer.parseInt(directory.getName()));
        }
      } catch (IOException _) {
        // The thread has ended.
      }
    }
    return threadIds;
  }

  /** Returns the mask as it is after the call. */
  private static BitSet callWithMask(String function, BitSet cpus) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask =
          arena.allocateFrom(ValueLayout.JAVA_BYTE, Arrays.copyOf(cpus.toByteArray(), MASK_BYTES));
      ValueLayout[] parameters = {ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.ADDRESS};
      if (callFunction(function, parameters, CURRENT_THREAD_ID, (long) MASK_BYTES, mask) != 0) {
        throw new IllegalStateException(
            function
                + " failed for CPUs "
                + cpus
                + "; set "
                + CpuAffinity.PROPERTY
                + " to an empty value");
      }
      return BitSet.valueOf(mask.toArray(ValueLayout.JAVA_BYTE));
    }
  }

  @SuppressWarnings("restricted")
  private static int callFunction(String function, ValueLayout[] parameters, Object... arguments) {
    Linker linker = Linker.nativeLinker();
    MethodHandle handle =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow(function),
            FunctionDescriptor.of(ValueLayout.JAVA_INT, parameters));
    try {
      return (int) handle.invokeWithArguments(arguments);
    } catch (Throwable error) {
      throw new IllegalStateException("Cannot call " + function, error);
    }
  }
}
