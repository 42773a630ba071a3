package dev.leasehold.transport.machine;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node's threads on its own share of a Linux machine that it shares with other nodes. A
 * thread that moves loses its caches, and may wait behind another busy one while a CPU is idle.
 * Background work may use any CPU, at a lower priority than other nodes' loops.
 *
 * <p>The system property {@code leasehold.cpus=FIRST-LAST} selects the share, as indexes among the
 * CPUs that the process may use. It is unset by default, because a node normally has its own host.
 * Local clusters set it; with 23 nodes on 32 CPUs, it cuts the p99 to about a third. See
 * journal/cpu-affinity.md.
 */
public final class CpuAffinity {
  public static final String PROPERTY = "leasehold.cpus";

  /** Gives a background thread a sixth of a CPU that a loop also needs. */
  private static final int BACKGROUND_NICE_VALUE = 7;

  private static final List<String> JVM_BACKGROUND_THREAD_PREFIXES =
      List.of("C2 Compiler", "G1 Conc");

  /**
   * {@code restrictedExecutor} runs each task in a new thread on the share, at the normal priority.
   */
  private record Share(BitSet allCpus, Executor restrictedExecutor) {}

  private static volatile @Nullable Share share;

  private CpuAffinity() {}

  /**
   * Restricts the current thread, and all that it starts. The JVM's collector and compiler threads
   * keep all CPUs.
   */
  public static void restrictToShare() {
    String range = System.getProperty(PROPERTY, "");
    if (range.isEmpty()) {
      return;
    }
    BitSet allCpus = LinuxThreads.getAffinity();
    LinuxThreads.setAffinity(selectCpus(allCpus, range));
    for (String prefix : JVM_BACKGROUND_THREAD_PREFIXES) {
      LinuxThreads.findThreadIds(prefix)
          .forEach(threadId -> LinuxThreads.setNiceValue(threadId, BACKGROUND_NICE_VALUE));
    }
    Executor executor =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name("cpu-share").daemon().factory());
    // The first task starts the thread, which must inherit this one's CPUs and priority.
    executor.execute(() -> {});
    share = new Share(allCpus, task -> executor.execute(() -> Thread.ofPlatform().start(task)));
  }

  /** Returns whether this node shares its machine with other nodes. */
  public static boolean hasShare() {
    return share != null;
  }

  /**
   * Lets a background thread run {@code task} so that the threads which it starts are restricted
   * and have the normal priority.
   */
  public static void runOnShare(Runnable task) {
    Share current = share;
    if (current == null) {
      task.run();
    } else {
      CompletableFuture.runAsync(task, current.restrictedExecutor()).join();
    }
  }

  /** Returns a factory of daemon threads for background work. */
  public static ThreadFactory createBackgroundFactory(String namePrefix) {
    ThreadFactory threads = Thread.ofPlatform().name(namePrefix, 0).daemon().factory();
    return task ->
        threads.newThread(
            () -> {
              Share current = share;
              if (current != null) {
                LinuxThreads.setAffinity(current.allCpus());
                LinuxThreads.setNiceValue(LinuxThreads.CURRENT_THREAD_ID, BACKGROUND_NICE_VALUE);
              }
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
}
