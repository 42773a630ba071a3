package dev.leasehold.testkit.simulation;

import static java.util.Objects.requireNonNull;

import dev.leasehold.store.group.GroupHost;
import dev.leasehold.store.group.ReplicatedLog;
import dev.leasehold.store.group.StorageView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A model of what consensus guarantees to one group, and of nothing more: one committed log,
 * leaders that need a majority, a random prefix of a deposed leader's proposals that survives, and
 * deposed leaders that keep serving for a while.
 */
final class SimulatedGroup {
  private static final long CHECK_INTERVAL_NANOS = 100 * Scheduler.MILLISECOND;

  private static final long LOCAL_WRITE_NANOS = Scheduler.MILLISECOND;

  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final List<byte[]> committedEntries = new ArrayList<>();
  private final Map<String, SimulatedReplica> replicas = new TreeMap<>();

  /** The replicas that lead, or do not know yet that they were deposed. */
  private final Set<SimulatedReplica> servingReplicas = new HashSet<>();

  private SimulatedReplica.DiskImage initialImage = SimulatedReplica.DiskImage.EMPTY;
  private @Nullable Term current;

  /** Has asked another replica to take over, and leads the next term only if none can. */
  private @Nullable SimulatedReplica resignedLeader;

  private long termNumber;
  private long commitDelayNanos;
  long maxEntryBytes = Long.MAX_VALUE;
  private long maxFollowerLagNanos;
  private Predicate<String> mayLead = _ -> true;
  private boolean isStopped;
  Consumer<byte[]> proposalListener = _ -> {};

  SimulatedGroup(Scheduler scheduler, SimulatedNetwork network, RandomGenerator random) {
    this.scheduler = scheduler;
    this.network = network;
    this.random = random;
    scheduler.scheduleWhile(
        CHECK_INTERVAL_NANOS,
        () -> {
          checkLeader();
          return !isStopped;
        });
  }

  /** Sets the disk of every replica, before the first one starts. */
  void seedStorage(MemoryStorage storage) {
    initialImage = new SimulatedReplica.DiskImage(storage, 0);
  }

  /**
   * Starts a replica from its previous disk or, as after a snapshot install, from that of a random
   * replica.
   */
  void startReplica(String name, GroupHost host) {
    SimulatedReplica source = replicas.get(name);
    if (source != null && random.nextInt(3) == 0) {
      source = List.copyOf(replicas.values()).get(random.nextInt(replicas.size()));
    }
    replicas.put(
        name,
        new SimulatedReplica(
            host,
            source == null ? initialImage : source.getFlushedImage(),
            committedEntries,
            random));
  }

  /** Closes all replicas, as after the removal of the shard. */
  void stop() {
    isStopped = true;
    current = null;
    replicas.values().forEach(SimulatedReplica::close);
    replicas.clear();
  }

  boolean isStopped() {
    return isStopped;
  }

  /** Returns the number of the leader's uncommitted entries. */
  int getProposalCount() {
    return requireNonNull(current).proposals.size();
  }

  @Nullable String findLeaderName() {
    return current == null ? null : current.leader.process.name;
  }

  GroupHost getLeaderHost() {
    return requireNonNull(current).leader.host;
  }

  int getCommittedCount() {
    return committedEntries.size();
  }

  int getAppliedCount(String replicaName) {
    return requireNonNull(replicas.get(replicaName)).getAppliedCount();
  }

  /** Ends the current term, and commits {@code entry} before the next one. */
  void commitBetweenTerms(byte[] entry) {
    deposeLeader(1);
    committedEntries.add(entry);
  }

  /** Adds the time of a sync to the commit of each later proposal. */
  void addCommitDelay(long delayNanos) {
    commitDelayNanos += delayNanos;
  }

  /** Makes followers apply each entry from half of {@code lagNanos} to all of it late. */
  void setMaxFollowerLag(long lagNanos) {
    maxFollowerLagNanos = lagNanos;
  }

  /** Models that leadership leaves the replicas which some nodes cannot reach. */
  void restrictLeaders(Predicate<String> filter) {
    mayLead = filter;
  }

  Predicate<String> getLeaderFilter() {
    return mayLead;
  }

  /** Ends the current term. Its leader learns of that within {@code maxNoticeNanos}. */
  void deposeLeader(long maxNoticeNanos) {
    if (current != null) {
      deposeLeader(maxNoticeNanos, random.nextInt(current.proposals.size() + 1));
    }
  }

  /** Of the uncommitted proposals, only the first {@code survivingCount} reach the next leader. */
  void deposeLeader(long maxNoticeNanos, int survivingCount) {
    Term term = requireNonNull(current);
    current = null;
    for (int count = survivingCount; count > 0; count--) {
      committedEntries.add(term.proposals.remove());
    }
    term.leader.process.schedule(
        Scheduler.MILLISECOND + random.nextLong(maxNoticeNanos),
        () -> {
          term.leader.host.stopLeading();
          servingReplicas.remove(term.leader);
        });
  }

  private void checkLeader() {
    Term term = current;
    if (term == null) {
      electLeader();
    } else if (canLead(term.leader)) {
      applyOnFollowers(term.leader);
    } else if (random.nextInt(4) == 0) {
      deposeLeader(2 * Scheduler.SECOND);
    }
  }

  /** Followers learn of commits with the next entry or heartbeat. */
  private void applyOnFollowers(SimulatedReplica leader) {
    int entryCount = committedEntries.size();
    for (SimulatedReplica replica : replicas.values()) {
      if (servingReplicas.contains(replica) || !canReach(leader, replica)) {
        continue;
      }
      if (maxFollowerLagNanos == 0) {
        replica.applyEntries(entryCount);
      } else {
        replica.process.schedule(
            random.nextLong(maxFollowerLagNanos / 2, maxFollowerLagNanos),
            () -> replica.applyEntries(entryCount));
      }
    }
  }

  private void electLeader() {
    List<SimulatedReplica> candidates =
        replicas.values().stream()
            .filter(replica -> canLead(replica) && !servingReplicas.contains(replica))
            .toList();
    if (candidates.isEmpty()) {
      return;
    }
    if (candidates.size() > 1) {
      candidates = candidates.stream().filter(replica -> !replica.equals(resignedLeader)).toList();
    }
    resignedLeader = null;
    SimulatedReplica leader = candidates.get(random.nextInt(candidates.size()));
    leader.applyEntries(committedEntries.size());
    servingReplicas.add(leader);
    current = new Term(leader);
    leader.host.startLeading(++termNumber, current);
  }

  private boolean canLead(SimulatedReplica replica) {
    return hasQuorum(replica) && mayLead.test(replica.process.name);
  }

  private boolean canReach(SimulatedReplica from, SimulatedReplica to) {
    return from.process.isRunning()
        && to.process.isRunning()
        && !network.isBlocked(from.process.name, to.process.name)
        && !network.isBlocked(to.process.name, from.process.name);
  }

  private boolean hasQuorum(SimulatedReplica leader) {
    int reachableCount = 0;
    for (SimulatedReplica replica : replicas.values()) {
      reachableCount += canReach(leader, replica) ? 1 : 0;
    }
    return reachableCount > replicas.size() / 2;
  }

  private final class Term implements ReplicatedLog {
    private final SimulatedReplica leader;
    private final ArrayDeque<byte[]> proposals = new ArrayDeque<>();

    private long writeEndNanos;
    private boolean isAwaitingWrite;

    Term(SimulatedReplica leader) {
      this.leader = leader;
    }

    @Override
    public void propose(byte[] entry) {
      proposals.add(entry);
      if (equals(current)) {
        proposalListener.accept(entry);
      }
      writeEndNanos = scheduler.getNanoTime() + LOCAL_WRITE_NANOS;
      awaitQuorum(
          commitDelayNanos + drawRoundTripNanos(),
          () -> {
            applyOnFollowers(leader);
            committedEntries.add(proposals.remove());
            leader.applyEntries(committedEntries.size());
          });
    }

    @Override
    public boolean awaitWrites(Runnable callback) {
      long delayNanos = writeEndNanos - scheduler.getNanoTime();
      if (delayNanos > 0 && !isAwaitingWrite) {
        isAwaitingWrite = true;
        leader.process.schedule(
            delayNanos,
            () -> {
              isAwaitingWrite = false;
              callback.run();
            });
      }
      return delayNanos > 0;
    }

    @Override
    public void confirmLeadership(Runnable callback) {
      awaitQuorum(drawRoundTripNanos(), callback);
    }

    @Override
    public long getMaxEntryBytes() {
      return maxEntryBytes;
    }

    @Override
    public long getMajorityTimeMillis() {
      return isStopped
          ? 0
          : replicas.values().stream()
              .mapToLong(replica -> replica.process.getTimeMillis())
              .sorted()
              .toArray()[(replicas.size() - 1) / 2];
    }

    @Override
    public void transferLeadership() {
      if (equals(current)) {
        resignedLeader = leader;
        deposeLeader(Scheduler.MILLISECOND);
      }
    }

    @Override
    public void forceCheckpoint(Consumer<StorageView> callback) {
      leader.startCheckpoint(callback);
    }

    private long drawRoundTripNanos() {
      return network.drawLatencyNanos() + network.drawLatencyNanos();
    }

    private void awaitQuorum(long delayNanos, Runnable callback) {
      scheduler.schedule(
          delayNanos,
          () -> {
            if (!equals(current)) {
              return;
            }
            if (hasQuorum(leader)) {
              callback.run();
            } else {
              awaitQuorum(CHECK_INTERVAL_NANOS, callback);
            }
          });
    }
  }
}
