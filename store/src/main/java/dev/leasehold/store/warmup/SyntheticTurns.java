package dev.leasehold.store.warmup;

import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.Delivery;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.TurnRecord;
import dev.leasehold.protocol.shard.TurnRecord.CallReply;
import dev.leasehold.protocol.shard.TurnRecord.OutgoingMessage;
import dev.leasehold.protocol.shard.UnloggedOutput;
import dev.leasehold.protocol.shard.WorkerMessage.Lease;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The activations of a synthetic executor. They turn each input into a valid record at once, and
 * choose among the kinds of records that scripts cause.
 */
final class SyntheticTurns {
  private static final int TICKS_PER_STEP = 3;

  final ByteWriter records = new ByteWriter();
  final List<UnloggedOutput> outputs = new ArrayList<>();

  private final SyntheticWorld world;

  /** The next one to tick is first. */
  private final SequencedMap<String, Activation> activations = new LinkedHashMap<>();

  private static final class Activation {
    final Lease lease;
    final int statusFlags;
    long version;
    long tickNumber;

    Activation(ObjectHeader header) {
      lease = new Lease(header.objectId(), header.epoch());
      statusFlags = header.flags() & (ObjectFlags.EXISTS | ObjectFlags.TICKING);
      version = header.version();
      tickNumber = header.tickNumber();
    }

    long computeLeaseHash() {
      return Lease.computeHash(lease.objectId(), lease.epoch());
    }
  }

  SyntheticTurns(SyntheticWorld world) {
    this.world = world;
  }

  List<Long> listLeaseHashes() {
    return activations.values().stream().map(Activation::computeLeaseHash).toList();
  }

  void discardActivations(List<Long> leaseHashes) {
    activations
        .values()
        .removeIf(activation -> leaseHashes.contains(activation.computeLeaseHash()));
  }

  void addActivation(ObjectHeader header) {
    activations.put(header.objectId(), new Activation(header));
  }

  void discardActivation(Lease lease) {
    activations.computeIfPresent(
        lease.objectId(), (_, activation) -> activation.lease.equals(lease) ? null : activation);
  }

  void releaseLease(Lease lease) {
    Activation activation = activations.get(lease.objectId());
    if (activation != null && activation.lease.equals(lease)) {
      addRecord(activation, TurnInput.NONE, ObjectFlags.RELEASE, List.of(), List.of());
      discardActivation(lease);
    }
  }

  void runTicks() {
    for (int count = 0; count < TICKS_PER_STEP && activations.size() > 1; count++) {
      Map.Entry<String, Activation> next = activations.pollFirstEntry();
      Activation activation = next.getValue();
      activations.put(next.getKey(), activation);
      if ((activation.statusFlags & ObjectFlags.TICKING) == 0) {
        releaseLease(activation.lease);
        continue;
      }
      var tick = new TurnInput.Tick(++activation.tickNumber);
      if (world.drawChance(2)) {
        addRecord(activation, tick, 0, List.of(), List.of());
        addRecord(activations.firstEntry().getValue(), TurnInput.GROUP, 0, List.of(), List.of());
      } else {
        addRequest(activation, tick, "");
      }
    }
  }

  void acceptDelivery(Delivery delivery) {
    Activation activation = activations.get(delivery.objectId());
    if (activation == null || activation.lease.epoch() != delivery.epoch()) {
      return;
    }
    switch (delivery) {
      case Delivery.ObjectMessage message -> consumeMessage(activation, message);
      case Delivery.Call call when world.drawChance(2) ->
          addRequest(activation, call.input(), call.input().key().callId());
      case Delivery.Call call ->
          addRecord(
              activation,
              call.input(),
              0,
              List.of(),
              List.of(new CallReply(null, SyntheticWorld.DATA)));
      case Delivery.Read read when world.drawChance(2) ->
          outputs.add(
              new UnloggedOutput.QueryCall(
                  read.deliveryId(),
                  read.epoch(),
                  activation.version,
                  world.drawObjectId(),
                  SyntheticWorld.DATA));
      case Delivery.Read read -> addAnswer(activation, read.deliveryId());
      case Delivery.QueryMessage query -> addAnswer(activation, query.deliveryId());
      default -> {}
    }
  }

  private void addAnswer(Activation activation, long deliveryId) {
    outputs.add(
        new UnloggedOutput.Answer(
            deliveryId, activation.lease.epoch(), activation.version, SyntheticWorld.DATA));
  }

  /** The response replies to the client's call {@code callId}, unless that is empty. */
  private void addRequest(Activation activation, TurnInput input, String callId) {
    List<String> targets =
        callId.isEmpty() && world.drawChance(4)
            ? List.of(world.drawObjectId(), world.drawObjectId())
            : List.of(world.drawObjectId());
    addRecord(
        activation,
        input,
        ObjectFlags.OPEN_WORK,
        List.of(new OutgoingMessage(targets, encodePayload(ChainRoot.REQUEST, callId))),
        List.of());
  }

  private void consumeMessage(Activation activation, Delivery.ObjectMessage message) {
    ByteReader content = new ByteReader(message.content());
    String sender = content.readString();
    ChainRoot.readPrefix(content, sender);
    boolean isRequest = content.readByte() == ChainRoot.REQUEST;
    String callId = content.readString();
    addRecord(
        activation,
        message.input(),
        0,
        isRequest
            ? List.of(new OutgoingMessage(List.of(sender), encodePayload(ChainRoot.RESULT, callId)))
            : List.of(),
        isRequest || callId.isEmpty()
            ? List.of()
            : List.of(new CallReply(new CallKey("synthetic", callId), SyntheticWorld.DATA)));
  }

  private static byte[] encodePayload(int tag, String callId) {
    ByteWriter payload = new ByteWriter();
    if (!callId.isEmpty()) {
      new ChainRoot("", ChainRoot.hashMethod("run"))
          .writePrefix(payload, /* isRequest= */ tag == ChainRoot.REQUEST);
    }
    payload.writeByte(tag);
    payload.writeString(callId);
    return payload.toByteArray();
  }

  private void addRecord(
      Activation activation,
      TurnInput input,
      int flags,
      List<OutgoingMessage> messages,
      List<CallReply> replies) {
    int snapshotFlags =
        world.drawChance(16) ? ObjectFlags.BEGIN_SNAPSHOT | ObjectFlags.END_SNAPSHOT : 0;
    TurnRecord.CODEC.write(
        records,
        new TurnRecord(
            activation.lease.objectId(),
            activation.lease.epoch(),
            ++activation.version,
            /* release= */ 1,
            input,
            activation.statusFlags | flags | snapshotFlags,
            world.drawChance(16) ? TurnRecord.NEVER_MILLIS : 0,
            world.drawChance(8) ? new byte[0] : SyntheticWorld.DATA,
            messages,
            replies,
            world.drawChance(8) ? List.of(SyntheticWorld.DATA) : List.of(),
            /* deadLetter= */ null));
  }
}
