package dev.leasehold.transport.machine;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node's threads on its own share of a Linux machine that it shares with other nodes. A
 * thread that moves loses its caches, and may wait behind another busy one while a CPU is idle.
 *
 * <p>The system property {@code leasehold.cpus=FIRST-LAST} selects the share, as indexes among the
 * CPUs that the process may use. It is unset by default, because a node normally has its own host.
 * Local clusters set it; with 23 nodes on 32 CPUs, it cuts the p99 to about a third. See
 * journal/cpu-affinity.md.
 */
public final class CpuAffinity {
  public static final String PROPERTY = "leasehold.cpus";

  private static final int MASK_BYTES = 1024;

  /** The CPUs of the process before {@link #restrictToShare}; null without a share. */
  private static volatile @Nullable BitSet allCpus;

  private static volatile @Nullable BitSet share;

  private CpuAffinity() {}

  /**
   * Restricts the current thread, and all that it starts. The JVM's collector and compiler threads
   * keep all CPUs.
   */
  public static void restrictToShare() {
    String range = System.getProperty(PROPERTY, "");
    if (!range.isEmpty()) {
      BitSet available = callNative("sched_getaffinity", new BitSet());
      share = selectCpus(available, range);
      allCpus = available;
      setAffinity(share);
    }
  }

  /** Restricts an unrestricted thread while it runs {@code task}, and all that the task starts. */
  public static void runOnShare(Runnable task) {
    setAffinity(share);
    try {
      task.run();
    } finally {
      setAffinity(allCpus);
    }
  }

  /** Returns whether this node has a share of a machine with other nodes. */
  public static boolean hasShare() {
    return share != null;
  }

  private static void setAffinity(@Nullable BitSet cpus) {
    if (cpus != null) {
      callNative("sched_setaffinity", cpus);
    }
  }

  /** Returns a factory of daemon threads for bulk work, which may run on any CPU. */
  public static ThreadFactory createUnrestrictedFactory(String namePrefix) {
    ThreadFactory threads = Thread.ofPlatform().name(namePrefix, 0).daemon().factory();
    return task ->
        threads.newThread(
            () -> {
              setAffinity(allCpus);
              task.run();
            });
  }

  static BitSet selectCpus(BitSet available, String range) {
    int[] cpus = available.stream().toArray();
    int[] bounds =
        range.matches("\\d{1,4}-\\d{1,4}")
            ? Arrays.stream(range.split("-", 2)).mapToInt(Integer::parseInt).toArray()
            : null;
    if (bounds == null || bounds[0] > bounds[1] || bounds[1] >= cpus.length) {
      throw new IllegalArgumentException(
          "%s (%s) must be a range within 0-%d".formatted(PROPERTY, range, cpus.length - 1));
    }
    BitSet selected = new BitSet();
    Arrays.stream(cpus, bounds[0], bounds[1] + 1).forEach(selected::set);
    return selected;
  }

  /** Calls {@code function(0, MASK_BYTES, mask)} and returns the mask as it is afterwards. */
  @SuppressWarnings("restricted")
  private static BitSet callNative(String function, BitSet cpus) {
    Linker linker = Linker.nativeLinker();
    MethodHandle handle =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow(function),
            FunctionDescriptor.of(
                ValueLayout.JAVA_INT,
                ValueLayout.JAVA_INT,
                ValueLayout.JAVA_LONG,
                ValueLayout.ADDRESS));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask =
          arena.allocateFrom(ValueLayout.JAVA_BYTE, Arrays.copyOf(cpus.toByteArray(), MASK_BYTES));
      if ((int) handle.invokeExact(0, (long) MASK_BYTES, mask) == 0) {
        return BitSet.valueOf(mask.toArray(ValueLayout.JAVA_BYTE));
      }
    } catch (Throwable error) {
      throw new IllegalStateException("Cannot call " + function, error);
    }
    throw new IllegalStateException(
        function + " failed for CPUs " + cpus + "; set " + PROPERTY + " to an empty value");
  }
}
