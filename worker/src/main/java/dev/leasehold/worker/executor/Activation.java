package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.object.schedule.Schedule;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.Quarantine;
import dev.leasehold.protocol.shard.TurnRecord;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.ScriptInstance;
import dev.leasehold.script.SuspendedHandler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One object on this executor under one epoch. {@link ActivationDriver} runs it, and changes it
 * only through the transitions below and those of {@link ReleaseBinding}. An illegal one throws,
 * which quarantines the object.
 *
 * <pre>
 * lease      granted -> loaded -> discarded;  granted -> discarded
 * existence  ABSENT -> EXISTING -> DESTROYED;  DESTROYED -> EXISTING, by a restore
 * </pre>
 *
 * <p>The states are fields of this object, because a turn would miss the cache on any other one.
 */
final class Activation extends ReleaseBinding {
  private enum Existence {
    ABSENT,
    EXISTING,
    DESTROYED
  }

  final ShardRegistration registration;
  final String objectId;
  final long epoch;
  private final boolean isReservedHolder;
  final @Nullable Quarantine quarantine;

  // Belong to MessageOrder. The first two are the latest batches with a logged message from and to
  // this object. Once the third is committed, the leader withholds messages for this object only
  // while it reports a backlog.
  long sentBatchNumber;
  long receivedBatchNumber;
  long deliveredBatchNumber;
  boolean hasBacklog;

  // Belong to AffinityTracker. A hash, because a new reference in each turn would cost a card scan.
  int peerHash;
  int peerStreak;
  int reportedPeerHash;
  boolean isPeerLocal;
  @Nullable String dominantPeerId;

  /** Belongs to {@link OutgoingMoves}. */
  long nextMoveRequestNanos;

  /** Null while no client watches a view. Belongs to {@link ObjectWatches}. */
  @Nullable ObjectWatches watches;

  /** Null unless the object has volatile state, sends signals or has a direct route. */
  @Nullable VolatileObject volatileObject;

  /** Null unless the type has indexes, or the shard may have keys of the object. */
  @Nullable IndexKeyState indexKeys;

  private @Nullable ObjectLog log;
  private boolean isLogUnusable;
  private boolean isDeactivationRequested;
  private boolean hasDiscardedResponse;
  private @Nullable ArrayDeque<Long> queryIdsBeforeReload;
  private boolean isDiscarded;
  private Existence existence;
  private boolean isTicking;
  private boolean isFreshImport;
  private boolean hasRecordedOpenWork;

  /** Whether a command's chain has run here since the last record without open work. */
  private boolean mayHaveClientHandler;

  /** The handler of a tick that has neither returned nor thrown, or 0. */
  private long suspendedTickId;

  private @Nullable ChainRoot exchangeRoot;

  /** Null unless the object was in a probe, or has lost several leases in a row. */
  private CrashLoopDetector.@Nullable Recovery recovery;

  /**
   * {@link ObjectFlags#RECOVERING} shortly after any lost lease, else 0. Turns use it only in
   * arithmetic: a branch would first be taken in a failover, and invalidate their machine code
   * then.
   */
  private int recoveryFlags;

  /** See {@link ObjectFlags#UNUSED_FEED}. */
  private boolean isUnusedFeed;

  /** See {@link ObjectFlags#VERSION_EDITED}. */
  private boolean isVersionEdited;

  Activation(ShardRegistration registration, ObjectHeader header, Mailbox mailbox, long nowNanos) {
    super(header, mailbox, nowNanos);
    this.registration = registration;
    objectId = header.objectId();
    epoch = header.epoch();
    isReservedHolder = (header.flags() & ObjectFlags.HOLDER_RESERVED) != 0;
    isUnusedFeed = (header.flags() & ObjectFlags.UNUSED_FEED) != 0;
    isVersionEdited = (header.flags() & ObjectFlags.VERSION_EDITED) != 0;
    quarantine = header.quarantine();
    indexKeys = (header.flags() & ObjectFlags.INDEXED) != 0 ? new IndexKeyState() : null;
    existence = decodeExistence(header.flags());
    isTicking = (header.flags() & ObjectFlags.TICKING) != 0;
    isFreshImport = exists() && header.release() == 0;
    hasRecordedOpenWork = (header.flags() & ObjectFlags.OPEN_WORK) != 0;
    recovery = CrashLoopDetector.createRecovery(header);
    recoveryFlags =
        quarantine == null ? Math.min(header.failureCount(), 1) * ObjectFlags.RECOVERING : 0;
    nextMoveRequestNanos = nowNanos;
  }

  // Lease and log.

  boolean isLoaded() {
    return log != null;
  }

  void completeLoad(ObjectLog loadedLog) {
    checkState(log == null && !isDiscarded, "load");
    log = loadedLog;
    // The offset is the time of the latest restore in microseconds, so it is above undone versions.
    loadedLog.skipVersionsThrough(registration.getSettings().eventNumberOffset());
    if (isReservedHolder) {
      loadedLog.getExchanges().getLedger().expectImportedItems();
    }
    for (SuspendedHandler handler : getScript().listHandlers()) {
      if (handler.invocation().kind() == HandlerKind.TICK && !handler.hasReplied()) {
        suspendTick(handler.id());
      }
    }
  }

  /**
   * Gives up the log of a quarantined object, which has failed to decode or apply. An empty log
   * replaces it in memory, and records leave the stored log and header as they are.
   */
  void abandonLog() {
    checkState(quarantine != null && !isLogUnusable, "abandon its log");
    isLogUnusable = true;
    if (log != null) {
      log = ObjectLog.createEmpty(objectId);
    }
    invalidateBinding();
  }

  /**
   * Returns whether a query remains that was suspended at the first call. A reload would restart
   * it, and so could each later one.
   */
  boolean hasQueryBeforeReload() {
    ScriptInstance script = getScript();
    if (queryIdsBeforeReload == null) {
      queryIdsBeforeReload =
          Stream.concat(script.listHandlers().stream(), script.listUnloggedQueries().stream())
              .filter(handler -> handler.invocation().kind() == HandlerKind.QUERY)
              .map(SuspendedHandler::id)
              .collect(Collectors.toCollection(ArrayDeque::new));
    }
    while (!queryIdsBeforeReload.isEmpty()
        && script.getAttachment(queryIdsBeforeReload.getFirst()) == null) {
      queryIdsBeforeReload.removeFirst();
    }
    return !queryIdsBeforeReload.isEmpty();
  }

  /** Makes the next visit give the lease back. */
  void requestDeactivation() {
    isDeactivationRequested = true;
  }

  void discard() {
    checkState(!isDiscarded, "be discarded");
    isDiscarded = true;
    if (log != null) {
      // The scheduler refers to this activation for seconds, while its successor loads.
      log = ObjectLog.createEmpty(objectId);
    }
  }

  boolean isLogUnusable() {
    return isLogUnusable;
  }

  boolean isDeactivationRequested() {
    return isDeactivationRequested
        || (hasDiscardedResponse && !hasRecordedOpenWork && !isLogUnusable);
  }

  /**
   * Returns whether a response would wait for the end of a quarantine, so that it need not stay in
   * memory. The next activation gets it again, and this one ends once it has no open work.
   */
  boolean tryDiscardResponse() {
    boolean mustWait = quarantine != null && hasRecordedOpenWork;
    hasDiscardedResponse |= mustWait;
    return mustWait;
  }

  boolean isDiscarded() {
    return isDiscarded;
  }

  ObjectLog getLog() {
    return requireNonNull(log);
  }

  ScriptInstance getScript() {
    return getLog().getScript();
  }

  Schedule getSchedule() {
    return getLog().getSchedule();
  }

  boolean hasSuspendedHandlers() {
    return getScript().getHandlerCount() > 0;
  }

  /** See {@link dev.leasehold.object.exchange.ExchangeAgent#isLocked}. */
  boolean isLocked() {
    return getLog().getExchanges().isLocked();
  }

  /**
   * Returns whether the state is that of an undecided creation. Under any other lock it is
   * committed, so views, signals and frames may read it.
   */
  boolean hasProvisionalState() {
    return !exists() && isLocked();
  }

  boolean isDestructionPending() {
    return getLog().getExchanges().isDestructionPending();
  }

  @Override
  boolean canMigrate() {
    return !hasSuspendedHandlers() && !isLocked();
  }

  // Header.

  boolean exists() {
    return existence == Existence.EXISTING;
  }

  /** Returns whether a new handler can read the state. A destroyed item still runs its hooks. */
  boolean hasUsableState() {
    return exists() || (isDestroyed() && getLog().getExchanges().hasPendingHook());
  }

  boolean isDestroyed() {
    return existence == Existence.DESTROYED;
  }

  /** Records that {@code init} has succeeded. */
  void markCreated() {
    checkState(existence == Existence.ABSENT, "be created");
    existence = Existence.EXISTING;
    TypeBinding type = getType();
    isUnusedFeed = type != null && type.isQueue && type.manifest.equals(RuntimeTypes.FEED);
    setTicking(type != null && type.hasTick() && !getSchedule().isStopped());
  }

  /** Call before each handler of a queue. */
  void recordQueueCall(String method) {
    isUnusedFeed &= !method.equals(RuntimeTypes.APPEND);
  }

  /** Records that an operator has restored the object. */
  void markRevived() {
    checkState(isDestroyed(), "be revived");
    existence = Existence.ABSENT;
    markCreated();
  }

  void markDestroyed() {
    checkState(exists(), "be destroyed");
    existence = Existence.DESTROYED;
    setTicking(false);
  }

  /** Returns whether the object was imported and has had no input since. */
  boolean isFreshImport() {
    return isFreshImport;
  }

  /** Records that a call, message, tick or timer has reached the object. */
  void markInputConsumed() {
    isFreshImport = false;
  }

  /** Moves the header to a new record with {@code flags}, and returns that record's version. */
  long advanceRecordVersion(int flags, long wakeTimeMillis) {
    checkState(!isDiscarded, "write a record");
    if (quarantine != null) {
      setStoredStatus(flags, wakeTimeMillis);
    }
    hasRecordedOpenWork = getLog().hasOpenWork();
    isFreshImport &= !hasRecordedOpenWork;
    mayHaveClientHandler &= hasRecordedOpenWork;
    return incrementRecordVersion();
  }

  /** Returns the release number of the next record, which is 0 for a fresh import. */
  int getRecordReleaseNumber() {
    return isFreshImport ? 0 : getReleaseNumber();
  }

  int getStatusFlags() {
    return (exists() ? ObjectFlags.EXISTS : 0)
        | (isDestroyed() ? ObjectFlags.DESTROYED : 0)
        | (isTicking ? ObjectFlags.TICKING : 0)
        | (isUnusedFeed && exists() ? ObjectFlags.UNUSED_FEED : 0)
        | (isVersionEdited && exists() ? ObjectFlags.VERSION_EDITED : 0)
        | (getSchedule().hasTimersAround(TurnRecord.NEVER_MILLIS) ? ObjectFlags.CONNECTED : 0)
        | (getLog().hasOpenWork() ? ObjectFlags.OPEN_WORK : 0)
        // The next binding repeats the migration, and restates a failure.
        | (getBlockingFailure() != null && quarantine == null && !isBindingOutdated()
            ? ObjectFlags.MIGRATION_FAILED
            : 0)
        | recoveryFlags
        | (recovery == null ? 0 : recovery.getRecordFlags());
  }

  void markClientHandler() {
    mayHaveClientHandler = true;
  }

  /** Returns whether the mailbox holds a message or response that a client may be waiting for. */
  boolean hasClientMessage() {
    return mailbox.hasClientMessage() || (mayHaveClientHandler && mailbox.hasContinuation());
  }

  /** Returns whether the latest record left a handler or an exchange open. */
  boolean hasRecordedOpenWork() {
    return hasRecordedOpenWork;
  }

  // Release.

  @Override
  void trackIndexKeys() {
    IndexKeyState.getOrCreate(this);
  }

  /**
   * Makes the bound release the object's own, once the state has its {@code stateVersion}. The copy
   * of a lost release counts as its original, so that its number marks the objects of the lost one.
   */
  void adoptRelease() {
    adoptRelease(requireNonNull(getType()).scripts.getRelease().getOriginalNumber());
    isVersionEdited = false;
  }

  /** Records that an operator has replaced the state, which had {@code previousVersion}. */
  void markStateReplaced(int previousVersion) {
    int stateVersion = getScript().getStateVersion();
    isVersionEdited |= stateVersion != previousVersion;
    TypeBinding type = getType();
    // A blocked object adopts no release, but its release tells which one defined the new version.
    if (type != null && stateVersion > previousVersion) {
      raiseRelease(type.scripts.getRelease().getOriginalNumber());
    }
    // The state may need a migration, and one that failed on the old state may succeed now.
    invalidateBinding();
  }

  void adoptRelease(int number) {
    checkState(getBinding() == Binding.READY, "adopt a release");
    TypeBinding boundType = requireNonNull(getType());
    raiseRelease(number);
    // An object whose type has lost its tick function stays active, so a rollback resumes it.
    if (exists() && boundType.hasTick() && !getSchedule().isStopped()) {
      setTicking(true);
    }
  }

  /** Lists the releases that the suspended handlers of a loaded activation keep in use. */
  List<Integer> listUsedReleases() {
    if (canMigrate()) {
      return List.of();
    }
    // While a migration waits, the calls that these handlers depend on run the object's release.
    List<Integer> numbers = new ArrayList<>(List.of(getReleaseNumber()));
    getScript().listHandlers().forEach(handler -> numbers.add(handler.release()));
    return numbers;
  }

  boolean canResumeHandlers() {
    return getBlockingFailure() == null && !isLocked();
  }

  // Ticks.

  /** Returns whether the object may start a tick, which runs the old release before a migration. */
  boolean acceptsTick() {
    return exists() && getType() != null && canResumeHandlers() && !isDestructionPending();
  }

  void setTicking(boolean ticking) {
    checkState(exists() || !ticking, "start ticking");
    if (isTicking != ticking) {
      isTicking = ticking;
      registration.getActivations().adjustTickingCount(ticking ? 1 : -1);
    }
  }

  /** See {@link Schedule#planNextTick}. Requires a type with a tick function. */
  long planNextTick(long nowMillis) {
    Schedule schedule = getSchedule();
    schedule.followClock(registration.getSettings().getTickClock(), nowMillis);
    return schedule.planNextTick(
        objectId, requireNonNull(getType()).manifest.tickIntervalMillis(), nowMillis);
  }

  /** Holds back further ticks until {@link #endTick} of {@code handlerId}. */
  void suspendTick(long handlerId) {
    suspendedTickId = handlerId;
  }

  /** Records that a tick has returned or thrown. Its unawaited operations delay no other tick. */
  void endTick(long handlerId) {
    if (suspendedTickId == handlerId) {
      suspendedTickId = 0;
    }
  }

  boolean hasSuspendedTick() {
    return suspendedTickId != 0 && hasSuspendedHandlers();
  }

  /** Returns the root of the latest exchange message, whose hooks may run in later turns. */
  @Nullable ChainRoot getExchangeRoot() {
    return exchangeRoot;
  }

  void setExchangeRoot(@Nullable ChainRoot root) {
    exchangeRoot = root;
  }

  boolean isTicking() {
    return isTicking;
  }

  /** Returns whether only background work has needed this activation, so no input is likely. */
  boolean hasOnlyBackgroundUse() {
    return hasNoForegroundUse() && volatileObject == null;
  }

  CrashLoopDetector.@Nullable Recovery getRecovery() {
    return recovery;
  }

  /** Records that the object has outlived the failover that brought it here. */
  void endRecovery() {
    checkState(recoveryFlags != 0, "end its recovery");
    recovery = null;
    recoveryFlags = 0;
  }

  int getRecoveryFlags() {
    return recoveryFlags;
  }

  private static Existence decodeExistence(int flags) {
    if ((flags & ObjectFlags.EXISTS) != 0) {
      return Existence.EXISTING;
    }
    return (flags & ObjectFlags.DESTROYED) != 0 ? Existence.DESTROYED : Existence.ABSENT;
  }

  @Override
  void checkState(boolean isLegal, String transition) {
    if (!isLegal) {
      throw createTransitionError(transition);
    }
  }

  private IllegalStateException createTransitionError(String transition) {
    return new IllegalStateException(
        "%s cannot %s: epoch=%d, existence=%s, binding=%s, isLoaded=%b, isDiscarded=%b"
            .formatted(
                objectId, transition, epoch, existence, getBinding(), isLoaded(), isDiscarded));
  }
}
