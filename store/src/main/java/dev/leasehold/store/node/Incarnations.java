package dev.leasehold.store.node;

import dev.leasehold.store.peer.Incarnation;
import dev.leasehold.store.peer.PeerMessage.NodeStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets one process at a time use a node's name. Raft tells data directories apart, but not two
 * processes that run on copies of one directory, which could therefore form two majorities. No
 * configuration can exclude the earlier one, because a group whose replicas all restart has no
 * quorum.
 *
 * <p>A process takes a number above that of its predecessor, and its peers then refuse all lower
 * ones. It votes only after reports from peers in every majority, each of which has thereby fenced
 * the predecessor, and enough of which have saved its number. A node sends a new number ahead of
 * all later votes and acknowledgements, so no other node can combine those with the predecessor's.
 */
final class Incarnations {
  private static final Logger LOGGER = LoggerFactory.getLogger(Incarnations.class);

  /** Peers send their status again at each connection attempt, ten times a second. */
  private static final long REPORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long CONFLICT_LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int RANDOM_BIT_COUNT = 16;

  private final String localName;

  /** The highest known number of each node, including the local one. */
  private final Map<String, Long> latestNumbers = new TreeMap<>();

  /** The time of each peer's latest status. */
  private final Map<String, Long> statusNanos = new TreeMap<>();

  /** 0 while this process may not use its name. */
  private long localNumber;

  private volatile boolean isSuperseded;
  private long conflictNanos;
  private long conflictLogNanos;

  Incarnations(String localName, Map<String, Long> savedNumbers, long nowNanos) {
    latestNumbers.putAll(savedNumbers);
    this.localName = localName;
    conflictNanos = nowNanos - REPORT_LIFETIME_NANOS;
    conflictLogNanos = nowNanos - CONFLICT_LOG_INTERVAL_NANOS;
  }

  long getLocalNumber() {
    return localNumber;
  }

  /** Returns whether another process has the name, so that the replicas must close. Thread-safe. */
  boolean isSuperseded() {
    return isSuperseded;
  }

  /** Returns whether the sender of {@code status} is the latest known process of its name. */
  boolean isLatest(NodeStatus status) {
    return status.incarnation() != 0 && status.incarnation() >= getLatestNumber(status.name());
  }

  Map<String, Long> getLatestNumbers() {
    return Map.copyOf(latestNumbers);
  }

  List<Incarnation> listIncarnations(Function<String, @Nullable NodeStatus> statusFinder) {
    return latestNumbers.entrySet().stream()
        .map(
            entry -> {
              NodeStatus status = statusFinder.apply(entry.getKey());
              return new Incarnation(
                  entry.getKey(), entry.getValue(), status != null && isLatest(status));
            })
        .toList();
  }

  void mergeStatus(NodeStatus status, long nowNanos) {
    statusNanos.put(status.name(), nowNanos);
    for (Incarnation incarnation : status.incarnations()) {
      latestNumbers.merge(incarnation.nodeName(), incarnation.number(), Math::max);
      if (incarnation.nodeName().equals(localName)
          && incarnation.number() > localNumber
          && (incarnation.isRunning() || localNumber != 0)) {
        isSuperseded = true;
        localNumber = 0;
        recordConflict(status.name(), nowNanos);
      }
    }
  }

  private void recordConflict(String peerName, long nowNanos) {
    conflictNanos = nowNanos;
    if (nowNanos - conflictLogNanos >= CONFLICT_LOG_INTERVAL_NANOS) {
      conflictLogNanos = nowNanos;
      LOGGER.warn(
          "Store node {} reports another process named {}. This one waits until that one has stopped."
              + " If a machine was replaced, stop and disable the node on the old one",
          peerName,
          localName);
    }
  }

  /**
   * Takes the name, unless this process has it or another one is running. Call it after {@link
   * #mergeStatus}; if {@link #isSuperseded}, only when all replicas are closed.
   *
   * @param replicaNames the nodes of each group
   */
  void claimName(long nowNanos, long timeMillis, Supplier<List<List<String>>> replicaNames) {
    if (localNumber == 0
        && nowNanos - conflictNanos >= REPORT_LIFETIME_NANOS
        && (!isSuperseded
            || replicaNames.get().stream()
                .filter(names -> names.contains(localName))
                .allMatch(names -> reachesEveryMajority(nowNanos, names)))) {
      // The time usually exceeds a number that the reporting peer has missed.
      localNumber =
          Math.max(getLatestNumber(localName), timeMillis << RANDOM_BIT_COUNT)
              + ThreadLocalRandom.current().nextInt(1, 1 << RANDOM_BIT_COUNT);
      latestNumbers.put(localName, localNumber);
      isSuperseded = false;
    }
  }

  /** Without those peers' reports, this process would fence a paused one and not replace it. */
  private boolean reachesEveryMajority(long nowNanos, List<String> names) {
    long reachedCount =
        names.stream()
            .map(statusNanos::get)
            .filter(nanos -> nanos != null && nowNanos - nanos < REPORT_LIFETIME_NANOS)
            .count();
    return reachedCount > (names.size() - 1) / 2 || names.size() == 1;
  }

  private long getLatestNumber(String nodeName) {
    return latestNumbers.getOrDefault(nodeName, 0L);
  }
}
