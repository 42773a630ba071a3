package dev.leasehold.store.node;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** Raises a thread's priority on Linux, where the JVM ignores {@link Thread#setPriority}. */
final class ThreadPriority {
  private static final int PRIO_PROCESS = 0;

  /** Linux keeps a nice value for each thread, and this ID names the calling one. */
  private static final int CURRENT_THREAD_ID = 0;

  private ThreadPriority() {}

  /**
   * Returns false on another system, or if neither {@code RLIMIT_NICE} nor a capability permits it.
   */
  @SuppressWarnings("restricted")
  static boolean trySetNiceValue(int niceValue) {
    if (!"Linux".equals(System.getProperty("os.name"))) {
      return false;
    }
    Linker linker = Linker.nativeLinker();
    MethodHandle setPriority =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("setpriority"),
            FunctionDescriptor.of(
                ValueLayout.JAVA_INT,
                ValueLayout.JAVA_INT,
                ValueLayout.JAVA_INT,
                ValueLayout.JAVA_INT));
    try {
      return (int) setPriority.invokeExact(PRIO_PROCESS, CURRENT_THREAD_ID, niceValue) == 0;
    } catch (Throwable error) {
      throw new IllegalStateException("Cannot call setpriority", error);
    }
  }
}
