package dev.leasehold.protocol.shard;

import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.codec.Tag;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Messages between a worker and a shard leader.
 *
 * <p>When an executor's link closes, it drops every delivery that no record has consumed and every
 * unsent read result, and keeps its activations and unacknowledged batches. When a link opens, it
 * seals its open batch, sends {@link Attach}, and resends the unacknowledged batches in order. Once
 * those are applied, the leader sends {@link Attached}, revokes or grants again the leases on which
 * the two disagree, and delivers every unconsumed input again. The executor therefore never sees an
 * input that it has consumed.
 */
public sealed interface WorkerMessage extends Message {
  /** A lease is shorter only if no quorum has confirmed its leader recently. */
  long MIN_LEASE_NANOS = 160_000_000L;

  /**
   * A shorter silence is no sign of a failure, although a lease may lapse in it: a collection or a
   * busy machine causes it too.
   */
  long TOLERATED_SILENCE_NANOS = 250_000_000L;

  int RENEWALS_PER_LEASE = 4;

  /**
   * Stands for a gateway's link in a {@link Renew}. It names no registration, and a leader renews
   * it whenever a quorum has recently confirmed that leader.
   */
  long LINK_LEASE_ID = 0;

  /** Both sides give up an unprepared copy after this time, so that a drain ends within 20 s. */
  long PREPARATION_TIMEOUT_NANOS = 10_000_000_000L;

  /**
   * How long a prepared copy waits for its grant. It outlasts the time from a suspicion to the
   * expiry.
   */
  long COPY_RETENTION_NANOS = 5_000_000_000L;

  record Lease(String objectId, long epoch) {
    /** Returns the 64 bits that stand for a lease in an {@link Attach}. */
    public static long computeHash(String objectId, long epoch) {
      long hash = HashCommon.murmurHash3(epoch);
      for (int index = 0; index < objectId.length(); index++) {
        hash = HashCommon.mix(hash + objectId.charAt(index));
      }
      return hash;
    }
  }

  /** {@code logStartVersion} is a {@link LogPosition#startVersion}. */
  record GrantedObject(ObjectHeader header, long logLength, long logStartVersion) {
    public LogPosition toLogPosition() {
      return new LogPosition(header.objectId(), header.version(), logLength, logStartVersion);
    }
  }

  /**
   * Names the peer that an object keeps calling, whose group and executor it should share. Its own
   * ID means that it has no such peer, and null that its executor drains.
   */
  record MoveRequest(String objectId, @Nullable String peerId) {}

  /** An object's share of its executor's time, and its size if it is large, or else 0. */
  record ObjectCost(String objectId, int loadPermille, long heapBytes) {}

  /** Why an executor prepares copies. */
  enum Purpose {
    /** The owner is still running. It releases the object after a {@link Prepared}. */
    MOVE,
    /** The owner's lease is likely to expire. */
    FAILOVER,
    /** The object has no owner, and its acquisition is being committed. */
    ACQUISITION,
    /** The owner keeps running, and further {@link Prepare} messages follow its log. */
    STANDBY
  }

  /**
   * One executor's part of a {@link Renew}.
   *
   * @param loadPermille the share of recent time in which the executor was busy
   */
  record ExecutorLoad(long registrationId, int loadPermille) {}

  /**
   * Executor to leader: the first message on a link, and the next message after {@link Expired}.
   *
   * @param registrationId 0 requests a new registration, whose batch numbers start at 1
   * @param lastBatchNumber the highest batch number sealed under this registration
   * @param leaseHashes the {@link Lease#computeHash} of each activation, without those whose
   *     release is in a sealed batch
   */
  @Tag(10)
  record Attach(
      long registrationId, String workerName, long lastBatchNumber, List<Long> leaseHashes)
      implements WorkerMessage {}

  /**
   * Leader to executor: batches up to {@code lastBatchNumber} are committed. Credit starts at 0.
   * Only {@link Renewed} confirms the lease.
   *
   * @param maxTurnBytes the largest turn that the heaps of the replicas can take
   */
  @Tag(11)
  record Attached(
      long registrationId, long lastBatchNumber, WorldSettings settings, long maxTurnBytes)
      implements WorkerMessage {
    public Attached(long registrationId, long lastBatchNumber, WorldSettings settings) {
      this(registrationId, lastBatchNumber, settings, Long.MAX_VALUE);
    }
  }

  /**
   * Leader to executor or lease loop: the registration has ended. Discard its activations and
   * batches.
   */
  @Tag(12)
  record Expired(long registrationId) implements WorkerMessage {}

  /**
   * Lease loop to leader, for all executors of the worker, on a link of its own, without {@link
   * Attach}. Send the first one as soon as a registration is known.
   *
   * @param sendTimeNanos returned in {@link Renewed}
   * @param requestedNanos the duration that the link's recent round trips require
   * @param pauseNanos for how long a collection that is about to begin may stop the worker, or 0.
   *     It delays the expiry, and does not extend the lease.
   */
  @Tag(13)
  record Renew(
      long sendTimeNanos, long requestedNanos, long pauseNanos, List<ExecutorLoad> executors)
      implements WorkerMessage {
    public Renew withExecutors(List<ExecutorLoad> subset) {
      return new Renew(sendTimeNanos, requestedNanos, pauseNanos, subset);
    }
  }

  /**
   * Lease loop to leader, on a second connection, while a {@link Renew} is unanswered. The leader
   * answers at once with one {@link Renewed}, which lists no registration if it could renew none.
   */
  @Tag(27)
  record FallbackRenew(Renew renewal) implements WorkerMessage {}

  /**
   * Leader to lease loop: these leases are valid for {@code durationNanos} from the send time.
   * {@code storeTimeMillis} is a wall-clock time that a majority of the replicas has reached, or 0.
   * Depending on the clocks of silent replicas, the store's time is up to {@code
   * timeUncertaintyMillis} later.
   */
  @Tag(14)
  record Renewed(
      List<Long> registrationIds,
      long sendTimeNanos,
      long durationNanos,
      long storeTimeMillis,
      @Added long timeUncertaintyMillis)
      implements WorkerMessage {}

  /**
   * Executor to leader: adds to the credit for grants. Return what each {@link Grant} used (1
   * object, and its log's length) once it is loaded.
   */
  @Tag(15)
  record Credit(int objectCount, long byteCount) implements WorkerMessage {}

  /**
   * Executor to leader: while {@code isDraining}, grant nothing. Repeat it after each {@link
   * Attached}, before {@link Credit}.
   */
  @Tag(16)
  record Drain(boolean isDraining) implements WorkerMessage {}

  /**
   * Executor to leader: it has drained and uses no lease any more, so the registration can end
   * without waiting for its expiry.
   */
  @Tag(112)
  record Leave() implements WorkerMessage {}

  /**
   * Leader to executor: new leases, each before the first delivery under it. A grant replaces any
   * activation with a lower epoch. The executor reads from any replica what its copies lack.
   */
  @Tag(17)
  record Grant(List<GrantedObject> objects) implements WorkerMessage {}

  /**
   * Leader to executor: load copies of these objects, which are likely to be granted. It confers no
   * lease.
   */
  @Tag(50)
  record Prepare(List<LogPosition> logs, Purpose purpose) implements WorkerMessage {}

  /**
   * Executor to leader: answers a {@link Prepare} of a {@link Purpose#MOVE}, or declines a standby.
   */
  @Tag(140)
  record Prepared(List<String> readyIds, List<String> declinedIds) implements WorkerMessage {}

  /** Leader to executor: end these leases, with a record that has {@link ObjectFlags#RELEASE}. */
  @Tag(141)
  record Release(List<Lease> leases) implements WorkerMessage {}

  /** Leader to executor: a large failover needs the capacity that ticks and timers would take. */
  @Tag(255)
  record YieldTicks(long durationNanos) implements WorkerMessage {}

  /** Leader to executor: discard the activation if it has this epoch. */
  @Tag(19)
  record Revoked(Lease lease) implements WorkerMessage {}

  /** Leader to executor: discard these activations of the {@link Attach}. */
  @Tag(345)
  record RevokedHashes(List<Long> leaseHashes) implements WorkerMessage {}

  /**
   * Executor to leader: {@code records} is a concatenation of encoded {@link TurnRecord}s. Seal a
   * batch at about 1 MiB at the latest, and before applying new settings.
   *
   * @param isResent whether an earlier link delivered the inputs
   * @param settingsVersion the settings under which the records' turns ran
   */
  @Tag(20)
  record Batch(
      long registrationId, long batchNumber, boolean isResent, long settingsVersion, byte[] records)
      implements WorkerMessage {
    public Batch toResent() {
      return new Batch(registrationId, batchNumber, true, settingsVersion, records);
    }
  }

  /**
   * Leader to executor: batches up to {@code committedBatchNumber} are committed, and these inputs
   * are new. The number is 0 if it has not changed. Each message of a committed batch to an object
   * of this executor has been delivered, or is covered by a {@link Delivery.BacklogNotice}.
   */
  @Tag(21)
  record Deliveries(long committedBatchNumber, List<Delivery> deliveries)
      implements WorkerMessage {}

  /** Executor to leader. It follows the batches with the versions that it names. */
  @Tag(22)
  record ReadResponses(List<UnloggedOutput> answers) implements WorkerMessage {}

  /** Leader to executor: applies to every later delivery. */
  @Tag(23)
  record SettingsChanged(WorldSettings settings) implements WorkerMessage {}

  /** Executor to leader: every later turn and signal runs under this version of the settings. */
  @Tag(425)
  record SettingsApplied(long version) implements WorkerMessage {}

  /**
   * Executor to leader, twice a second.
   *
   * @param loadPermille the share of the time since the last report in which it was busy
   * @param usedBytes the size of its worker's objects, without those known to be idle
   * @param limitBytes the size from which large objects may not grow
   */
  @Tag(240)
  record LoadReport(
      int loadPermille, long usedBytes, long limitBytes, List<ObjectCost> costlyObjects)
      implements WorkerMessage {}

  /**
   * A worker's lease loop to leader, on a link of the data connection: send {@link Probe}s here.
   */
  @Tag(241)
  record OfferProbes(String workerName, @Nullable String zone) implements WorkerMessage {}

  /** Leader to lease loop: answer at once. One probe is open at a time. */
  @Tag(242)
  record Probe() implements WorkerMessage {}

  /**
   * Answers a {@link Probe}.
   *
   * @param hasLease whether a lease of this shard is valid, or was within the least lease duration
   * @param hasPaused whether a {@link Renew} has announced a pause since the previous reply
   * @param stallPermille the share of recent time in which the worker waited for a processor
   */
  @Tag(243)
  record ProbeReply(boolean hasLease, boolean hasPaused, int stallPermille)
      implements WorkerMessage {}

  /** Executor to leader: the leader may move these objects. It refuses without an answer. */
  @Tag(70)
  record MoveRequests(List<MoveRequest> requests) implements WorkerMessage {}

  /**
   * Leader to executor: begin no chain from these roots for {@code delayMillis}. Executor to
   * leader: pass that on to the executors of all shards.
   *
   * @param refusalMessage the error text for clients, or null for that of an overload
   * @param allowsServices whether calls with service and admin tokens still run
   */
  @Tag(25)
  record Throttle(
      List<ChainRoot> roots,
      int delayMillis,
      @Added @Nullable String refusalMessage,
      @Added boolean allowsServices)
      implements WorkerMessage {
    public Throttle withRoots(List<ChainRoot> newRoots) {
      return new Throttle(newRoots, delayMillis, refusalMessage, allowsServices);
    }
  }

  /**
   * Executor to leader: commands of these {@link ChainRoot#toTypeRoot type roots}, or their
   * messages, wait in a queue.
   */
  @Tag(330)
  record QueuedFunctions(List<ChainRoot> functions) implements WorkerMessage {}

  /**
   * Leader to executor: the leader has no link to another shard's leader, so a call between any two
   * objects may be delayed. It is repeated within {@code durationMillis} while that lasts.
   */
  @Tag(26)
  record ChannelOutage(int durationMillis) implements WorkerMessage {}

  /**
   * Leader to executor: these feeds and services exist. A link gets those of all shards after
   * {@link Attached}, and then each new one.
   */
  @Tag(60)
  record ExistingQueues(List<String> objectIds) implements WorkerMessage {}

  /**
   * Leader to executor: the disk of some shard's leader is nearly full. It is repeated within
   * {@code durationMillis} while that lasts.
   */
  @Tag(61)
  record LowDiskSpace(int durationMillis) implements WorkerMessage {}

  /**
   * Leader to executor: replaces {@link Attached#maxTurnBytes}, because the replicas have changed.
   */
  @Tag(83)
  record TurnLimit(long maxTurnBytes) implements WorkerMessage {}

  /**
   * Executor to leader: by type, the indexes that every object has under the active release. It
   * follows {@link Attached} and each new release.
   */
  @Tag(405)
  record DeclareIndexes(int release, Map<String, List<Long>> indexIdsByType)
      implements WorkerMessage {}

  /** Leader to executor: write these objects' index keys, under {@code release} or a later one. */
  @Tag(406)
  record RefreshIndexKeys(int release, List<Lease> leases) implements WorkerMessage {}
}
