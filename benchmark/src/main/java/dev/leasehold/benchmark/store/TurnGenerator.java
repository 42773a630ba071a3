package dev.leasehold.benchmark.store;

import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.Delivery;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.TurnRecord;
import dev.leasehold.protocol.shard.TurnRecord.OutgoingMessage;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Creates the turn records of one registration's objects, without a script.
 *
 * <p>A tick sends 1.5 requests on average, so a quarter of all records are ticks. Each delivery of
 * a request is answered, so the caller detects a duplicated request or response as a second
 * response, and a lost one as a call that stays open.
 */
final class TurnGenerator {
  private static final int RELEASE = 1;
  private static final int DELTA_BYTES = 48;

  /** A worker replaces the log of a state of this size after about 2.5 KiB of deltas. */
  private static final int VERSIONS_PER_SNAPSHOT = 54;

  // A payload begins with its tag, its call's number and the hash code of its target.
  private static final int PAYLOAD_BYTES = 48;
  private static final int CALL_NUMBER_OFFSET = 1;
  private static final int TARGET_HASH_OFFSET = CALL_NUMBER_OFFSET + Integer.BYTES;

  private static final class Activation {
    final String objectId;
    final long epoch;
    long version;
    long tickNumber;

    Activation(ObjectHeader header) {
      objectId = header.objectId();
      epoch = header.epoch();
      version = header.version();
      tickNumber = header.tickNumber();
    }
  }

  private final SyntheticWorld world;
  private final FleetStatistics statistics;
  private final RandomGenerator random;
  private final List<Activation> activations = new ArrayList<>();
  private final Map<String, Activation> activationsById = new HashMap<>();
  private final ArrayDeque<Delivery> deliveries = new ArrayDeque<>();
  private final BitSet openCallNumbers = new BitSet();
  private int openCallCount;
  private int nextCallNumber;
  private long tickCount;

  TurnGenerator(SyntheticWorld world, FleetStatistics statistics, RandomGenerator random) {
    this.world = world;
    this.statistics = statistics;
    this.random = random;
  }

  void addObject(ObjectHeader header) {
    if (!header.objectId().startsWith(SyntheticWorld.ID_PREFIX)) {
      throw new IllegalStateException(header.objectId() + " is not a synthetic object");
    }
    if (activations.isEmpty()) {
      statistics.owningRegistrationCount.increment();
    }
    var activation = new Activation(header);
    activationsById.put(header.objectId(), activation);
    // Ticks in the order of the grants would read the store's memory sequentially.
    activations.add(activation);
    Collections.swap(activations, activations.size() - 1, random.nextInt(activations.size()));
    statistics.grantedObjectCount.increment();
  }

  void addDeliveries(List<Delivery> added) {
    for (Delivery delivery : added) {
      if (!(delivery instanceof Delivery.BacklogNotice)) {
        deliveries.add(delivery);
      }
    }
  }

  /** Returns the next turn's record, or null if {@code load} permits none. */
  @Nullable TurnRecord runTurn(Load load) {
    if (openCallCount < load.maxOpenCallCount() && !activations.isEmpty()) {
      return runTick();
    }
    return load.consumesMessages() && !deliveries.isEmpty()
        ? consumeDelivery(deliveries.removeFirst())
        : null;
  }

  private TurnRecord runTick() {
    Activation activation = activations.get((int) (tickCount++ % activations.size()));
    return createRecord(
        activation,
        new TurnInput.Tick(++activation.tickNumber),
        tickCount % 2 == 0 ? List.of(startCall(), startCall()) : List.of(startCall()));
  }

  private OutgoingMessage startCall() {
    openCallNumbers.set(nextCallNumber);
    openCallCount++;
    statistics.startedCallCount.increment();
    return createMessage(ChainRoot.REQUEST, nextCallNumber++, world.drawTarget(random));
  }

  private TurnRecord consumeDelivery(Delivery delivery) {
    Activation activation = activationsById.get(delivery.objectId());
    if (activation == null
        || activation.epoch != delivery.epoch()
        || !(delivery instanceof Delivery.ObjectMessage message)) {
      throw new IllegalStateException(delivery + " is not a message under a granted lease");
    }
    var reader = new ByteReader(message.content());
    String sender = reader.readString();
    ByteBuffer content = ByteBuffer.wrap(message.content());
    int callNumber = content.getInt(reader.getPosition() + CALL_NUMBER_OFFSET);
    if (content.getInt(reader.getPosition() + TARGET_HASH_OFFSET)
        != activation.objectId.hashCode()) {
      statistics.violations.add(
          activation.objectId + " got a message that " + sender + " sent to another object");
    }
    if (ChainRoot.isRequest(reader.peekByte())) {
      return createRecord(
          activation,
          message.input(),
          List.of(createMessage(ChainRoot.RESULT, callNumber, sender)));
    }
    // The record is counted first, so that none is uncounted once all calls have finished.
    TurnRecord record = createRecord(activation, message.input(), List.of());
    finishCall(activation, callNumber);
    return record;
  }

  private void finishCall(Activation caller, int callNumber) {
    if (openCallNumbers.get(callNumber)) {
      openCallNumbers.clear(callNumber);
      openCallCount--;
      statistics.finishedCallCount.increment();
    } else {
      statistics.violations.add(caller.objectId + " got a second response to call " + callNumber);
    }
  }

  private OutgoingMessage createMessage(int tag, int callNumber, String target) {
    byte[] payload = world.generateBytes(PAYLOAD_BYTES, random);
    ByteBuffer.wrap(payload)
        .put(0, (byte) tag)
        .putInt(CALL_NUMBER_OFFSET, callNumber)
        .putInt(TARGET_HASH_OFFSET, target.hashCode());
    return new OutgoingMessage(List.of(target), payload);
  }

  private TurnRecord createRecord(
      Activation activation, TurnInput input, List<OutgoingMessage> messages) {
    statistics.writtenRecordCount.increment();
    activation.version++;
    boolean isSnapshot =
        (activation.version + activation.objectId.hashCode()) % VERSIONS_PER_SNAPSHOT == 0;
    return new TurnRecord(
        activation.objectId,
        activation.epoch,
        activation.version,
        RELEASE,
        input,
        SyntheticWorld.STATUS_FLAGS
            | (isSnapshot ? ObjectFlags.BEGIN_SNAPSHOT | ObjectFlags.END_SNAPSHOT : 0),
        /* wakeTimeMillis= */ 0,
        world.generateBytes(isSnapshot ? SyntheticWorld.STATE_BYTES : DELTA_BYTES, random),
        messages,
        /* replies= */ List.of(),
        /* events= */ List.of(),
        /* deadLetter= */ null);
  }
}
