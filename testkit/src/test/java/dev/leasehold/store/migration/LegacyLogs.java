package dev.leasehold.store.migration;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.TurnRecord;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.store.shard.state.MessageBatch;
import dev.leasehold.store.shard.state.ShardState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Random logs of all shards, with a model of the messages that they leave unconsumed. They begin in
 * format 1, which consumed messages in any order, and continue in format 4.
 */
public final class LegacyLogs {
  public static final CallKey FINISHED_CALL = new CallKey("service", "\"payment-1\"");
  public static final CallKey RUNNING_CALL =
      new CallKey("service", "A987FBC9-4BED-4078-8F07-9141BA07C9F3");

  public final List<List<byte[]>> entries = new ArrayList<>();
  private final RandomGenerator random;
  private final ShardMap shardMap;
  private final List<Actor> actors = new ArrayList<>();
  private final List<Sent> unconsumed = new ArrayList<>();
  private final List<Sent> consumed = new ArrayList<>();
  private final long[][] nextSequences;
  private final long[] batchNumbers;
  private int messageCount;

  /** {@code localId} is null unless a batch of format 4 has sent the message within its shard. */
  private record Sent(
      Actor sender,
      String target,
      int number,
      long sequence,
      TurnInput.@Nullable MessageId localId) {}

  private static final class Actor {
    final String id;
    final int shardId;
    long epoch = 1;
    long version;

    Actor(String id, int shardId) {
      this.id = id;
      this.shardId = shardId;
    }
  }

  /** The only trace of {@code extraTarget} is one message to it. */
  public LegacyLogs(RandomGenerator random, int shardCount, String extraTarget) {
    this.random = random;
    shardMap = ShardMap.createProvisional(shardCount);
    nextSequences = new long[shardCount][shardCount];
    batchNumbers = new long[shardCount];
    for (int shardId = 0; shardId < shardCount; shardId++) {
      entries.add(new ArrayList<>());
      appendCommand(shardId, 1, new Command.Register("old"));
    }
    addActors("old");
    appendCall(FINISHED_CALL, List.of(new TurnRecord.CallReply(null, new byte[] {1})));
    appendCall(RUNNING_CALL, List.of());
    for (int step = 0; step < 600; step++) {
      if (unconsumed.isEmpty() || random.nextInt(3) == 0) {
        appendVersion1Send(drawElement(actors), drawTargets());
      } else {
        appendVersion1Consumption();
      }
    }
    appendVersion1Send(drawElement(actors), List.of(extraTarget));
    List<Actor> senders = addActors("new");
    for (int step = 0; step < 100; step++) {
      appendVersion4Batch(drawElement(senders));
    }
  }

  public String getCalledObjectId() {
    return actors.getFirst().id;
  }

  /** Returns the numbers of the unconsumed messages in their order, by "sender target". */
  public Map<String, List<Integer>> getExpectedMessages() {
    return unconsumed.stream()
        .collect(
            Collectors.groupingBy(
                sent -> sent.sender().id + " " + sent.target(),
                Collectors.mapping(Sent::number, Collectors.toList())));
  }

  /** Returns the messages in {@code states} in the form of {@link #getExpectedMessages}. */
  public static Map<String, List<Integer>> readMessages(List<ShardState> states) {
    Map<String, List<Integer>> numbers = new HashMap<>();
    for (ShardState state : states) {
      for (MessageBatch batch : state.messages.listRecentBatches()) {
        for (int index = 0; index < batch.size(); index++) {
          ByteReader content = batch.readContent(index);
          String key = content.readString() + " " + batch.getObjectId(index);
          content.readByte();
          numbers.computeIfAbsent(key, _ -> new ArrayList<>()).add(content.readInt());
        }
      }
    }
    return numbers;
  }

  private List<Actor> addActors(String prefix) {
    List<Actor> added = new ArrayList<>();
    for (int index = 0; index < 3 * entries.size(); index++) {
      String id = "box/" + prefix + index;
      added.add(new Actor(id, shardMap.getShardId(id)));
      appendCommand(shardMap.getShardId(id), 1, new Command.Acquire(1, List.of(id)));
    }
    actors.addAll(added);
    return added;
  }

  private void appendCall(CallKey key, List<TurnRecord.CallReply> replies) {
    appendVersion1Record(actors.getFirst(), new Version1Record.Call(key, 7), List.of(), replies);
  }

  private void appendVersion1Send(Actor sender, List<String> targets) {
    TurnRecord.OutgoingMessage message = createMessage(targets);
    for (String target : targets) {
      unconsumed.add(
          new Sent(
              sender,
              target,
              messageCount,
              nextSequences[sender.shardId][shardMap.getShardId(target)]++,
              null));
    }
    appendVersion1Record(sender, new Version1Record.None(), List.of(message), List.of());
  }

  /**
   * Some records repeat a consumption, which rejects them with their messages, and ends the lease.
   */
  private void appendVersion1Consumption() {
    boolean isRepeated = !consumed.isEmpty() && random.nextInt(10) == 0;
    Sent sent = drawElement(isRepeated ? consumed : unconsumed);
    Actor receiver = findActor(sent.target());
    appendVersion1Record(
        receiver,
        new Version1Record.ChannelPosition(sent.sender().shardId, sent.sequence()),
        isRepeated ? List.of(createMessage(drawTargets())) : List.of(),
        List.of());
    if (isRepeated) {
      receiver.version--;
      receiver.epoch++;
      appendCommand(receiver.shardId, 1, new Command.Acquire(1, List.of(receiver.id)));
    } else {
      unconsumed.remove(sent);
      consumed.add(sent);
    }
  }

  private void appendVersion1Record(
      Actor actor,
      Version1Record.Input input,
      List<TurnRecord.OutgoingMessage> messages,
      List<TurnRecord.CallReply> replies) {
    var record =
        new Version1Record(
            actor.id,
            actor.epoch,
            ++actor.version,
            1,
            input,
            ObjectFlags.EXISTS,
            0,
            new byte[0],
            messages,
            replies,
            List.of(),
            null);
    byte[] entry =
        LegacyEntries.encodeEntry(
            List.of(
                new LegacyCommand.Version1Batch(
                    1, ++batchNumbers[actor.shardId], Version1Record.CODEC.encode(record))));
    entry[0] = 1;
    entries.get(actor.shardId).add(entry);
  }

  /** Consumes an earlier local message by the ID that format 4 gave it, or sends new ones. */
  private void appendVersion4Batch(Actor actor) {
    Sent input =
        unconsumed.stream()
            .filter(sent -> sent.localId() != null && sent.target().equals(actor.id))
            .findFirst()
            .orElse(null);
    unconsumed.remove(input);
    long batchNumber = ++batchNumbers[actor.shardId];
    List<TurnRecord.OutgoingMessage> messages = new ArrayList<>();
    int localIndex = 0;
    for (int count = 0; count < 3; count++) {
      messages.add(createMessage(drawTargets()));
      for (String target : messages.getLast().targets()) {
        var localId =
            shardMap.getShardId(target) == actor.shardId
                ? new TurnInput.MessageId(1 + Frame.MAX_SHARD_COUNT, batchNumber, localIndex++)
                : null;
        unconsumed.add(new Sent(actor, target, messageCount, -1, localId));
      }
    }
    var record =
        new TurnRecord(
            actor.id,
            actor.epoch,
            ++actor.version,
            1,
            input == null ? TurnInput.NONE : requireNonNull(input.localId()),
            ObjectFlags.EXISTS,
            0,
            new byte[0],
            messages,
            List.of(),
            List.of(),
            null);
    appendCommand(
        actor.shardId,
        3,
        new Command.Batch(1, batchNumber, false, 0, TurnRecord.CODEC.encode(record)));
  }

  private TurnRecord.OutgoingMessage createMessage(List<String> targets) {
    ByteWriter payload = new ByteWriter();
    payload.writeByte(ChainRoot.RESULT);
    payload.writeInt(++messageCount);
    // Some outboxes then need several pages.
    payload.writeBytes(new byte[random.nextInt(20) == 0 ? 300_000 : 0]);
    return new TurnRecord.OutgoingMessage(targets, payload.toByteArray());
  }

  private void appendCommand(int shardId, int formatVersion, Command command) {
    entries
        .get(shardId)
        .add(Command.Entry.CODEC.encode(new Command.Entry(formatVersion, List.of(command))));
  }

  private List<String> drawTargets() {
    return Stream.generate(() -> drawElement(actors).id)
        .limit(random.nextInt(1, 5))
        .distinct()
        .toList();
  }

  private Actor findActor(String id) {
    return actors.stream().filter(actor -> actor.id.equals(id)).findFirst().orElseThrow();
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
