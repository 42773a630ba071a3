package dev.leasehold.worker.executor;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ObjectMap;
import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.Delivery;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.UnloggedOutput;
import dev.leasehold.protocol.shard.WorkerMessage;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The activations of one {@link ShardRegistration}, from their grant until they are discarded.
 * Decodes deliveries into their mailboxes.
 */
final class ActivationTable {

  private final ShardRegistration registration;
  private final TurnClock clock;
  private final Scheduler scheduler;
  private final ReleaseCache releases;
  private final AdmissionControl admission;
  private final MemoryBudget memory;
  private final CrashLoopDetector crashLoops;
  private final WorkerMetrics metrics;
  private final LogLoader logs;
  private final InputQueues inputQueues = new InputQueues();
  private final ObjectMap<Activation> activations =
      new ObjectMap<>(activation -> activation.epoch + (activation.mailbox.hasHeldInput() ? 1 : 0));

  /** Lets a new link claim all leases without visiting their activations. */
  private final Long2ObjectOpenHashMap<Activation> activationsByLeaseHash =
      new Long2ObjectOpenHashMap<>();

  /** Those of the current frame, so that each mailbox is scanned once. */
  private final Map<Activation, Set<Long>> withdrawnIds = new LinkedHashMap<>();

  /** By object ID, the discarded activations whose calls {@link #refuseCalls} answers. */
  private final Map<String, Activation> refusingActivations = new HashMap<>();

  private int tickingCount;

  ActivationTable(
      ShardRegistration registration,
      TurnClock clock,
      Scheduler scheduler,
      ReleaseCache releases,
      AdmissionControl admission,
      MemoryBudget memory,
      CrashLoopDetector crashLoops,
      WorkerMetrics metrics,
      LogLoader logs) {
    this.registration = registration;
    this.clock = clock;
    this.scheduler = scheduler;
    this.releases = releases;
    this.admission = admission;
    this.memory = memory;
    this.crashLoops = crashLoops;
    this.metrics = metrics;
    this.logs = logs;
  }

  int size() {
    return activations.size();
  }

  @Nullable Activation findActivation(String objectId) {
    return activations.get(objectId);
  }

  /** See {@link ObjectMap#guessEntry}. */
  @Nullable Activation guessActivation(int idHash) {
    return activations.guessEntry(idHash);
  }

  Collection<Activation> listActivations() {
    return activations.values();
  }

  void forEach(Consumer<Activation> action) {
    activations.values().forEach(action);
  }

  List<Long> listLeaseHashes() {
    return new LongArrayList(activationsByLeaseHash.keySet());
  }

  private static long computeLeaseHash(Activation activation) {
    return WorkerMessage.Lease.computeHash(activation.objectId, activation.epoch);
  }

  void acceptDeliveries(List<Delivery> deliveries) {
    activations.prefetchEntries(deliveries, Delivery::objectId);
    for (Delivery delivery : deliveries) {
      acceptDelivery(delivery);
    }
    if (!withdrawnIds.isEmpty()) {
      withdrawnIds.forEach(admission::withdrawInputs);
      withdrawnIds.clear();
      scheduler.requestSlice();
    }
  }

  /** Drops what a closed link has delivered, because the next link delivers it again. */
  void discardDeliveries() {
    logs.discardUngranted();
    refusingActivations.clear();
    Consumer<Input> countRemoved = admission::countRemoved;
    forEach(
        activation -> {
          activation.mailbox.clear(countRemoved);
          activation.hasBacklog = false;
          UnloggedQueries.abandonQueries(activation);
          ObjectWatches.removeAllWatches(activation);
        });
  }

  /** Returns the number of loaded activations that tick. */
  int getTickingCount() {
    return tickingCount;
  }

  void adjustTickingCount(int difference) {
    tickingCount += difference;
  }

  /** Adds an activation for a granted lease. */
  Activation addActivation(ObjectHeader header) {
    Activation previous = activations.get(header.objectId());
    if (previous != null) {
      discardActivation(previous);
    }
    Activation activation =
        new Activation(registration, header, new Mailbox(inputQueues), clock.getNanoTime());
    activations.put(activation.objectId, activation);
    activationsByLeaseHash.put(computeLeaseHash(activation), activation);
    MessageOrder.awaitRedelivery(activation);
    admission.applyTypeThrottle(activation);
    releases.activateRelease(header.release());

    return activation;
  }

  void loadActivation(Activation activation) {
    activation.completeLoad(logs.takeLog(activation));
    activation.markRunnable(clock.getNanoTime());
    tickingCount += activation.isTicking() ? 1 : 0;
    metrics.activations.increment();
  }

  void discardActivation(Activation activation) {
    if (activation.isDiscarded()) {
      return;
    }
    if (activation.isLoaded()) {
      activation.getScript().detachFromRelease();
    }
    ObjectWatches.removeAllWatches(activation);
    activation.discard();
    activations.remove(activation.objectId);
    activationsByLeaseHash.remove(computeLeaseHash(activation), activation);
    activation.mailbox.clear(admission::countRemoved);
    crashLoops.abandonProbe(activation);
    memory.setSize(activation, 0);
    if (!activation.isLoaded()) {
      logs.discardLog(activation);
    } else if (activation.isTicking()) {
      tickingCount--;
    }
  }

  /**
   * Fails the waiting calls of {@code activation}, for which the heap has no room, and those that
   * arrive until {@link #stopRefusingCalls}. The caller must discard it.
   */
  void refuseCalls(Activation activation) {
    refusingActivations.put(activation.objectId, activation);
    activation.mailbox.clear(
        input -> {
          admission.countRemoved(input);
          refuseCall(activation, input);
        });
  }

  void stopRefusingCalls(Activation activation) {
    refusingActivations.remove(activation.objectId, activation);
  }

  /** Other inputs are delivered again to the next owner. */
  private void refuseCall(Activation activation, Input input) {
    if (input instanceof Input.FromClient call && call.request() instanceof ObjectRequest.Invoke) {
      ObjectReply failure =
          new ObjectReply.Failure(
                  ErrorCode.UNAVAILABLE,
                  "The worker's heap of %d MiB has no room to load %s; add workers, or give them a larger heap"
                      .formatted(memory.getWorkerHeapBytes() >> 20, activation.objectId))
              .withRetrySafe(call.call() != null);
      // The answer depends on no version of the object.
      registration.addOutput(
          new UnloggedOutput.Answer(
              call.deliveryId(), activation.epoch, 0, ObjectReply.CODEC.encode(failure)));
      scheduler.requestSlice();
    }
  }

  void discardActivations() {
    List.copyOf(activations.values()).forEach(this::discardActivation);
  }

  void revokeLease(WorkerMessage.Lease lease) {
    Activation activation = activations.get(lease.objectId());
    if (activation != null && activation.epoch == lease.epoch()) {
      metrics.revokedLeases.increment();
      discardActivation(activation);
    }
  }

  void revokeLease(long leaseHash) {
    Activation activation = activationsByLeaseHash.get(leaseHash);
    if (activation != null) {
      revokeLease(new WorkerMessage.Lease(activation.objectId, activation.epoch));
    }
  }

  void throttleRoots(WorkerMessage.Throttle throttle) {
    long timeNanos = clock.getNanoTime() + throttle.delayMillis() * TurnClock.NANOS_PER_MILLI;
    admission.removeExpiredThrottles();
    for (ChainRoot root : throttle.roots()) {
      Activation activation = activations.get(root.objectId());
      if (root.methodHash() != ChainRoot.SCHEDULE || root.isTypeRoot()) {
        admission.throttleRoot(root, timeNanos, throttle);
      } else if (activation != null) {
        activation.delayTick(timeNanos);
      }
    }
    if (throttle.roots().stream()
        .anyMatch(root -> root.isTypeRoot() && root.methodHash() == ChainRoot.SCHEDULE)) {
      forEach(admission::applyTypeThrottle);
    }
  }

  /** Makes the next visit end {@code lease}, if it is still held. */
  void releaseLease(WorkerMessage.Lease lease) {
    Activation activation = activations.get(lease.objectId());
    if (activation != null && activation.epoch == lease.epoch()) {
      activation.requestDeactivation();
      scheduler.wakeNow(activation);
    }
  }

  /** Makes the next visit write the index keys of {@code lease}, if it is still held. */
  void refreshIndexKeys(WorkerMessage.Lease lease) {
    Activation activation = activations.get(lease.objectId());
    if (activation != null && activation.epoch == lease.epoch()) {
      IndexKeyState.getOrCreate(activation).requestRefresh();
      scheduler.wakeNow(activation);
    }
  }

  /** Lets the watched objects adopt a new release without waiting for an input. */
  void wakeWatchedActivations() {
    forEach(
        activation -> {
          if (activation.watches != null) {
            scheduler.scheduleInputs(activation);
          }
        });
  }

  private void acceptDelivery(Delivery delivery) {
    Activation activation = activations.get(delivery.objectId());
    if (activation == null
        && (delivery instanceof Delivery.Call || delivery instanceof Delivery.Read)) {
      activation = refusingActivations.get(delivery.objectId());
    }
    if (activation == null || activation.epoch != delivery.epoch()) {
      return;
    }
    switch (delivery) {
      case Delivery.ObjectMessage message -> addInput(activation, decodeMessage(message));
      case Delivery.Call call ->
          addInput(
              activation,
              decodeRequest(
                  call.deliveryId(),
                  call.input().key(),
                  call.input(),
                  /* isLogged= */ true,
                  call.payload()));
      case Delivery.Read read ->
          addInput(
              activation,
              decodeRequest(read.deliveryId(), read.key(), null, read.isLogged(), read.payload()));
      case Delivery.QueryMessage query -> {
        ByteReader content = new ByteReader(query.content());
        addInput(
            activation,
            new Input.FromQuery(
                query.deliveryId(),
                content.readString(),
                readMessage(content),
                clock.getNanoTime()));
      }
      case Delivery.Watch watch -> {
        ObjectWatches.addWatch(activation, watch, clock.getNanoTime());
        scheduler.scheduleInputs(activation);
      }
      case Delivery.Unwatch unwatch -> {
        ObjectWatches.removeWatch(activation, unwatch.watchId());
        activation.markUsed(clock.getNanoTime());
      }
      case Delivery.BacklogNotice notice -> MessageOrder.applyNotice(activation, notice);
      case Delivery.Withdrawal withdrawal ->
          withdrawnIds
              .computeIfAbsent(activation, _ -> new HashSet<>())
              .add(withdrawal.deliveryId());
    }
  }

  void addInput(Activation activation, Input input) {
    if (activation.isDiscarded()) {
      refuseCall(activation, input);
      return;
    }
    boolean isResponse =
        input instanceof Input.FromObject fromObject
            && (fromObject.message() instanceof ObjectMessage.Result
                || fromObject.message() instanceof ObjectMessage.Rejection);
    if (isResponse && activation.tryDiscardResponse()) {
      return;
    }
    if (admission.admitInput(activation, input)) {
      activation.mailbox.add(input);
    }
    scheduler.scheduleInputs(activation);
  }

  private Input decodeMessage(Delivery.ObjectMessage delivery) {
    ByteReader content = new ByteReader(delivery.content());
    String sender = content.readString();
    ChainRoot root = ChainRoot.readPrefix(content, sender);
    return new Input.FromObject(
        delivery.input(), sender, root, readMessage(content), clock.getNanoTime());
  }

  private ObjectMessage readMessage(ByteReader content) {
    ObjectMessage message = ObjectMessage.CODEC.read(content);
    if (message instanceof ObjectMessage.Request request) {
      releases.activateRelease(request.releaseNumber());
    } else if (message instanceof ObjectMessage.ExchangeMessage step) {
      releases.activateRelease(step.releaseNumber());
    }
    return message;
  }

  private Input decodeRequest(
      long deliveryId,
      CallKey key,
      TurnInput.@Nullable Call call,
      boolean isLogged,
      byte[] payload) {
    return new Input.FromClient(
        deliveryId,
        key,
        call,
        isLogged,
        ObjectRequest.CODEC.decode(payload),
        payload.length,
        clock.getNanoTime());
  }
}
