package dev.leasehold.transport.machine;

import java.nio.file.Path;
import java.util.List;

/**
 * Measures the share of this machine's TCP segments that are retransmissions. Under load it shows a
 * lossy link within a second, which the few probes of one connection do not. Without Linux's
 * counters it stays 0. Thread-safe.
 */
public final class RetransmissionMeter {
  /** The weight of the earlier samples falls by this factor with each new one. */
  private static final double DECAY = 0.9;

  /** A few segments say nothing, so this many are added as delivered. */
  private static final double MIN_SEGMENT_COUNT = 1_000;

  private final Path root;
  private long previousSentCount = -1;
  private long previousRetransmittedCount;
  private double sentCount;
  private double retransmittedCount;
  private volatile int permille;

  /** {@code root} contains the directory proc. */
  public RetransmissionMeter(Path root) {
    this.root = root;
  }

  /** Reads a file of the kernel. Call it about ten times a second. */
  public synchronized void takeSample() {
    List<List<String>> rows =
        MachineMetrics.readText(root, "proc/net/snmp")
            .lines()
            .filter(line -> line.startsWith("Tcp:"))
            .map(line -> List.of(line.split(" ", -1)))
            .toList();
    if (rows.size() != 2 || !rows.getFirst().containsAll(List.of("OutSegs", "RetransSegs"))) {
      return;
    }
    long latestSent = readCounter(rows, "OutSegs");
    long latestRetransmitted = readCounter(rows, "RetransSegs");
    if (previousSentCount >= 0) {
      sentCount = DECAY * sentCount + Math.max(0, latestSent - previousSentCount);
      retransmittedCount =
          DECAY * retransmittedCount
              + Math.max(0, latestRetransmitted - previousRetransmittedCount);
      permille =
          (int) (1000 * retransmittedCount / (retransmittedCount + sentCount + MIN_SEGMENT_COUNT));
    }
    previousSentCount = latestSent;
    previousRetransmittedCount = latestRetransmitted;
  }

  public int getPermille() {
    return permille;
  }

  /** The first of {@code rows} has the names of the counters, and the second their values. */
  private static long readCounter(List<List<String>> rows, String name) {
    return Long.parseLong(rows.getLast().get(rows.getFirst().indexOf(name)));
  }
}
