package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ObjectMap;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.Delivery;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.TurnRecord;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.protocol.shard.WorldSettings;
import dev.leasehold.transport.Link;
import dev.leasehold.worker.lease.RegistrationLease;
import dev.leasehold.worker.log.ObjectLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An executor's registration with one shard: its link, lease, activations and batches. It follows
 * the protocol in {@link WorkerMessage}, and starts over when the shard expires it.
 */
final class Registration {
  private static final Logger LOGGER = LoggerFactory.getLogger(Registration.class);

  /** Grants that may be in flight or waiting to be loaded. This paces a failover. */
  private static final int CREDIT_OBJECT_COUNT = 512;

  private static final long CREDIT_BYTES = 8 << 20;

  private record CommitWaiter(long batchNumber, Runnable callback) {}

  private final int shardId;
  private final ExecutorContext context;
  private final ExecutorServices services;
  private final ObjectMap<Activation> activations =
      new ObjectMap<>(activation -> activation.epoch + (activation.mailbox.hasHeldInput() ? 1 : 0));
  private final List<WorkerMessage.Answer> answers = new ArrayList<>();
  private final List<byte[]> grantPrefix = new ArrayList<>();
  private final ArrayDeque<CommitWaiter> commitWaiters = new ArrayDeque<>();

  /** Activations that had work while no turn could run. */
  private final Set<Activation> blockedActivations = new LinkedHashSet<>();

  private volatile boolean hasBlockedActivations;
  private volatile @Nullable RegistrationLease lease;
  private BatchStream batches;
  private @Nullable Link link;
  private int linkNumber;
  private boolean isAttached;
  private boolean isDraining;
  private WorldSettings settings = WorldSettings.INITIAL;
  private int returnedObjectCredit;
  private long returnedByteCredit;
  private int tickingCount;

  Registration(int shardId, ExecutorContext context, ExecutorServices services) {
    this.shardId = shardId;
    this.context = context;
    this.services = services;
    batches = new BatchStream(context.metrics());
  }

  int getShardId() {
    return shardId;
  }

  int getLinkNumber() {
    return linkNumber;
  }

  WorldSettings getSettings() {
    return settings;
  }

  Collection<Activation> getActivations() {
    return activations.values();
  }

  /** Returns the number of loaded activations that tick. */
  int getTickingCount() {
    return tickingCount;
  }

  void adjustTickingCount(int difference) {
    tickingCount += difference;
  }

  /** Callable from any thread. */
  @Nullable RegistrationLease getLease() {
    return lease;
  }

  boolean canRunTurns() {
    RegistrationLease current = lease;
    return isAttached
        && current != null
        && current.isValid(services.clock().getNanoTime())
        && !batches.isFull();
  }

  /** Wakes {@code activation} once {@link #canRunTurns} holds again. */
  void blockActivation(Activation activation) {
    blockedActivations.add(activation);
    hasBlockedActivations = true;
    // A renewal between the caller's check and the write above has notified nobody.
    resumeBlockedActivations();
  }

  void appendRecord(TurnRecord record) {
    batches.append(record, link);
  }

  /** Answers a read, or rejects a call or read as overloaded if {@code reply} is null. */
  void addAnswer(Activation activation, long deliveryId, byte @Nullable [] reply) {
    answers.add(
        new WorkerMessage.Answer(deliveryId, activation.epoch, activation.recordVersion, reply));
  }

  /** Runs {@code callback} when the latest record is committed, or the registration has expired. */
  void awaitCommit(Runnable callback) {
    commitWaiters.addLast(new CommitWaiter(batches.getLatestNumber(), callback));
  }

  /** Sends the records, answers and credit that have accumulated. */
  void flush() {
    if (link == null || !isAttached) {
      return;
    }
    batches.seal(link);
    if (!answers.isEmpty()) {
      link.send(new WorkerMessage.Answers(answers));
      answers.clear();
    }
    if ((returnedObjectCredit >= CREDIT_OBJECT_COUNT / 8 || returnedByteCredit >= CREDIT_BYTES / 8)
        && services.memory().acceptsObjects()) {
      link.send(new WorkerMessage.Credit(returnedObjectCredit, returnedByteCredit));
      returnedObjectCredit = 0;
      returnedByteCredit = 0;
    }
  }

  /** Decodes the granted log, and returns the credit that the grant used. */
  void loadActivation(Activation activation) {
    activation.setLog(ObjectLog.load(activation.objectId, takeGrantedLog(activation)));
    returnedObjectCredit++;
    tickingCount += activation.isTicking ? 1 : 0;
    context.metrics().activations.increment();
  }

  void discardActivation(Activation activation) {
    if (activation.isDiscarded) {
      return;
    }
    activation.isDiscarded = true;
    activations.remove(activation.objectId);
    activation.mailbox.clear(services.admission()::countRemoved);
    services.isolation().abandonProbe(activation);
    services.memory().setSize(activation, 0);
    if (!activation.isLoaded()) {
      takeGrantedLog(activation);
      returnedObjectCredit++;
    } else if (activation.isTicking) {
      tickingCount--;
    }
  }

  void beginDrain() {
    if (!isDraining && link != null && isAttached) {
      link.send(new WorkerMessage.Drain(true));
    }
    isDraining = true;
  }

  boolean isDrained() {
    return activations.isEmpty() && batches.isCommitted(batches.getLatestNumber());
  }

  /** Releases up to {@code objectCount} activations that match {@code filter}; returns how many. */
  int releaseActivations(int objectCount, Predicate<Activation> filter) {
    List<Activation> chosen =
        activations.values().stream()
            .filter(activation -> !activation.shouldRelease && filter.test(activation))
            .limit(objectCount)
            .toList();
    chosen.forEach(this::requestRelease);
    return chosen.size();
  }

  void onLinkOpened(Link openedLink) {
    link = openedLink;
    attach(openedLink);
  }

  void onLinkClosed() {
    link = null;
    detach();
  }

  void onMessage(Message message) {
    switch (message) {
      case WorkerMessage.Deliveries deliveries -> {
        acknowledgeBatches(deliveries.committedBatchNumber());
        activations.prefetchEntries(deliveries.deliveries(), Delivery::objectId);
        for (Delivery delivery : deliveries.deliveries()) {
          acceptDelivery(delivery);
        }
      }
      case WorkerMessage.Attached attached -> completeAttachment(attached);
      case WorkerMessage.Expired _ -> restartRegistration();
      case WorkerMessage.GrantPrefix prefix -> grantPrefix.addAll(prefix.log());
      case WorkerMessage.Grant grant -> grant.objects().forEach(this::acceptGrant);
      case WorkerMessage.Revoked(WorkerMessage.Lease revoked) -> {
        Activation activation = activations.get(revoked.objectId());
        if (activation != null && activation.epoch == revoked.epoch()) {
          context.metrics().revokedLeases.increment();
          discardActivation(activation);
        }
      }
      case WorkerMessage.SettingsChanged changed -> applySettings(changed.settings());
      case WorkerMessage.Shed shed -> {
        forEachActive(shed.objectIds(), this::requestRelease);
        int releasedCount = releaseActivations(shed.objectCount(), this::isCheapToMove);
        releaseActivations(
            shed.objectCount() - releasedCount, activation -> !activation.isLoaded());
      }
      case WorkerMessage.Throttle throttle -> {
        long timeNanos =
            services.clock().getNanoTime() + throttle.delayMillis() * TurnClock.NANOS_PER_MILLI;
        forEachActive(throttle.objectIds(), activation -> activation.delayTick(timeNanos));
      }
      default ->
          throw new IllegalStateException(
              "Shard "
                  + shardId
                  + " sent "
                  + message.getClass().getSimpleName()
                  + " to an executor");
    }
  }

  private void attach(Link currentLink) {
    batches.seal(null);
    List<WorkerMessage.Lease> leases = new ArrayList<>(activations.size());
    activations
        .values()
        .forEach(
            activation ->
                leases.add(new WorkerMessage.Lease(activation.objectId, activation.epoch)));
    RegistrationLease current = lease;
    currentLink.send(
        new WorkerMessage.Attach(
            current == null ? 0 : current.getRegistrationId(),
            context.workerName(),
            batches.getLastSealedNumber(),
            leases));
    batches.resend(currentLink);
  }

  private void detach() {
    isAttached = false;
    linkNumber++;
    answers.clear();
    grantPrefix.clear();
    activations
        .values()
        .forEach(activation -> activation.mailbox.clear(services.admission()::countRemoved));
  }

  private void completeAttachment(WorkerMessage.Attached attached) {
    if (lease == null) {
      RegistrationLease created =
          new RegistrationLease(
              shardId,
              attached.registrationId(),
              services.clock().getNanoTime(),
              this::onLeaseRenewed);
      lease = created;
      context.leaseRenewer().addLease(created);
    }
    isAttached = true;
    applySettings(attached.settings());
    Link currentLink = requireNonNull(link);
    if (isDraining) {
      currentLink.send(new WorkerMessage.Drain(true));
    }
    // A new JVM needs seconds to load its first release, and a granted object would wait for it.
    int attachedLinkNumber = linkNumber;
    services
        .releases()
        .runWhenActiveIsLoaded(
            this,
            () -> {
              if (linkNumber == attachedLinkNumber) {
                currentLink.send(new WorkerMessage.Credit(CREDIT_OBJECT_COUNT, CREDIT_BYTES));
              }
            });
    returnedObjectCredit = 0;
    returnedByteCredit = 0;
    acknowledgeBatches(attached.lastBatchNumber());
  }

  private void restartRegistration() {
    context.metrics().expiredRegistrations.increment();
    LOGGER.warn(
        "Shard {} expired this worker's registration; discarding {} activations",
        shardId,
        activations.size());
    detach();
    List.copyOf(activations.values()).forEach(this::discardActivation);
    blockedActivations.clear();
    commitWaiters.forEach(waiter -> waiter.callback().run());
    commitWaiters.clear();
    batches = new BatchStream(context.metrics());
    RegistrationLease expired = lease;
    if (expired != null) {
      context.leaseRenewer().removeLease(expired);
      lease = null;
    }
    attach(requireNonNull(link));
  }

  /** Runs on the lease loop. */
  private void onLeaseRenewed() {
    if (hasBlockedActivations) {
      context
          .getLoop()
          .execute(
              () -> {
                services.clock().refresh();
                resumeBlockedActivations();
              });
    }
  }

  private void resumeBlockedActivations() {
    if (hasBlockedActivations && canRunTurns()) {
      for (Activation activation : blockedActivations) {
        activation.runnableSinceNanos = services.clock().getNanoTime();
        services.scheduler().wakeNow(activation);
      }
      blockedActivations.clear();
      hasBlockedActivations = false;
    }
  }

  private void acknowledgeBatches(long batchNumber) {
    batches.acknowledge(batchNumber);
    while (!commitWaiters.isEmpty()
        && batches.isCommitted(commitWaiters.getFirst().batchNumber())) {
      commitWaiters.removeFirst().callback().run();
    }
    resumeBlockedActivations();
  }

  private void applySettings(WorldSettings newSettings) {
    settings = newSettings;
    batches.setSettingsVersion(newSettings.version(), link);
    services.releases().activateRelease(newSettings.activeRelease());
  }

  private void acceptGrant(ObjectImage image) {
    List<byte[]> log = image.log();
    if (!grantPrefix.isEmpty()) {
      grantPrefix.addAll(log);
      log = List.copyOf(grantPrefix);
      grantPrefix.clear();
    }
    ObjectHeader header = image.header();
    Activation previous = activations.get(header.objectId());
    if (previous != null) {
      discardActivation(previous);
    }
    Activation activation = new Activation(this, header, log, services.clock().getNanoTime());
    activation.probe = Isolation.createProbe(header);
    activations.put(activation.objectId, activation);
    services.releases().activateRelease(header.release());
    services.scheduler().wakeNow(activation);
  }

  private void acceptDelivery(Delivery delivery) {
    Activation activation = activations.get(delivery.objectId());
    if (activation == null || activation.epoch != delivery.epoch()) {
      return;
    }
    Input input =
        switch (delivery) {
          case Delivery.ObjectMessage message -> decodeMessage(message);
          case Delivery.Call call ->
              decodeRequest(call.deliveryId(), call.input().key(), call.input(), call.payload());
          case Delivery.Read read ->
              decodeRequest(read.deliveryId(), read.key(), null, read.payload());
        };
    if (services.admission().admitInput(activation, input)) {
      activation.mailbox.add(input);
    }
    services.scheduler().scheduleInputs(activation);
  }

  private Input decodeMessage(Delivery.ObjectMessage delivery) {
    ObjectMessage message = ObjectMessage.CODEC.decode(delivery.payload());
    if (message instanceof ObjectMessage.Request request) {
      services.releases().activateRelease(request.release());
    } else if (message instanceof ObjectMessage.ExchangeStep step) {
      services.releases().activateRelease(step.release());
    }
    return new Input.FromObject(delivery.input(), delivery.sender(), message);
  }

  private Input decodeRequest(
      long deliveryId, CallKey key, TurnInput.@Nullable Call call, byte[] payload) {
    return new Input.FromClient(
        deliveryId,
        key,
        call,
        ObjectRequest.CODEC.decode(payload),
        payload.length,
        services.clock().getNanoTime());
  }

  private List<byte[]> takeGrantedLog(Activation activation) {
    List<byte[]> log = activation.takeEncodedLog();
    for (byte[] element : log) {
      returnedByteCredit += element.length;
    }
    return log;
  }

  private boolean isCheapToMove(Activation activation) {
    return activation.isLoaded()
        && activation.cost.getHotLoad(services.clock().getUptimeMillis()) == 0
        && !activation.mailbox.hasRunnableInput()
        && !activation.getLog().hasOpenWork()
        && activation.getLog().getLogBytes() < CREDIT_BYTES / 32;
  }

  private void requestRelease(Activation activation) {
    activation.shouldRelease = true;
    services.scheduler().wakeNow(activation);
  }

  private void forEachActive(List<String> objectIds, Consumer<Activation> action) {
    for (String objectId : objectIds) {
      Activation activation = activations.get(objectId);
      if (activation != null) {
        action.accept(activation);
      }
    }
  }
}
