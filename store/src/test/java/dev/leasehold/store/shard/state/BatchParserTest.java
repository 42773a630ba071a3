package dev.leasehold.store.shard.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.ChannelMessage;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.TurnRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The shard's parser must agree with the codec that workers write records with. */
class BatchParserTest {
  private static final HexFormat HEX = HexFormat.of();

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void readsWhatTheCodecWrites(int shardCount) {
    for (int round = 0; round < 300; round++) {
      List<TurnRecord> records = drawList(this::drawRecord);
      byte[] buffer = ReplicaPair.encodeRecords(records);
      PreparedCommand batch =
          PreparedCommand.prepare(
              new Command.Batch(5, 9, false, 0, buffer),
              new ShardRouting(ShardMap.createUniform(shardCount, false), 0));

      assertThat(batch.records.size()).isEqualTo(records.size());
      MessageBatch messages = batch.messages.getFirst();
      int messageIndex = 0;
      for (int index = 0; index < records.size(); index++) {
        compareFields(batch.records, index, records.get(index));
        compareMessages(batch, index, messageIndex, records.get(index), shardCount);
        messageIndex = batch.records.getMessageEndIndex(index);
      }
      List<String> targets =
          records.stream()
              .flatMap(record -> record.messages().stream())
              .flatMap(message -> message.targets().stream())
              .toList();
      assertThat(IntStream.range(0, messages.size()).mapToObj(messages::getId).toList())
          .isEqualTo(
              IntStream.range(0, targets.size())
                  .filter(
                      index ->
                          ShardMap.createUniform(shardCount, false).getShardId(targets.get(index))
                              == 0)
                  .mapToObj(index -> new TurnInput.MessageId(5 + Frame.MAX_SHARD_COUNT, 9, index))
                  .toList());
    }
  }

  @Test
  void refusesEveryTruncatedRecord() {
    for (int round = 0; round < 10; round++) {
      byte[] buffer = TurnRecord.CODEC.encode(drawRecord());
      for (int length = 1; length < buffer.length; length++) {
        var batch = new Command.Batch(5, 9, false, 0, Arrays.copyOf(buffer, length));
        assertThatThrownBy(
                () ->
                    BatchParser.parseBatch(
                        batch, new ShardRouting(ShardMap.createUniform(1, false), 0)))
            .isInstanceOf(DecodingException.class);
      }
    }
  }

  private static RecordBatch.SideEffects getSideEffects(RecordBatch records, int index) {
    return Objects.requireNonNullElse(records.getSideEffects(index), new RecordBatch.SideEffects());
  }

  private static TurnInput rebuildInput(RecordBatch parsed, int index, TurnInput expected) {
    long number = parsed.getInputNumber(index);
    return switch (parsed.getInputTag(index)) {
      case RecordBatch.TICK -> new TurnInput.Tick(number);
      case RecordBatch.CALL -> new TurnInput.Call(((TurnInput.Call) expected).key(), number);
      case RecordBatch.MESSAGE ->
          new TurnInput.MessageId(
              parsed.getInputSource(index), number, parsed.getInputIndex(index));
      default -> TurnInput.NONE;
    };
  }

  private static void compareFields(RecordBatch parsed, int index, TurnRecord expected) {
    RecordBatch.SideEffects extras = getSideEffects(parsed, index);
    TurnRecord rebuilt =
        new TurnRecord(
            parsed.getObjectId(index),
            parsed.getEpoch(index),
            parsed.getVersion(index),
            parsed.getRelease(index),
            rebuildInput(parsed, index, expected.input()),
            parsed.getFlags(index),
            parsed.getWakeTimeMillis(index),
            Arrays.copyOfRange(
                parsed.bytes,
                parsed.getDataOffset(index),
                parsed.getDataOffset(index) + parsed.getDataLength(index)),
            expected.messages(),
            expected.replies(),
            extras.events,
            extras.deadLetter);
    assertThat(TurnRecord.CODEC.encode(rebuilt)).isEqualTo(TurnRecord.CODEC.encode(expected));

    StoredCallKey consumed =
        expected.input() instanceof TurnInput.Call call
            ? new StoredCallKey(expected.objectId(), call.key())
            : null;
    assertThat(extras.consumedCall).isEqualTo(consumed);
    assertThat(
            extras.replies.stream()
                .map(reply -> Map.entry(reply.call(), HEX.formatHex(reply.reply())))
                .toList())
        .isEqualTo(
            expected.replies().stream()
                .filter(reply -> reply.key() != null || consumed != null)
                .map(
                    reply ->
                        Map.entry(
                            reply.key() == null
                                ? consumed
                                : new StoredCallKey(expected.objectId(), reply.key()),
                            HEX.formatHex(reply.reply())))
                .toList());
  }

  private static void compareMessages(
      PreparedCommand batch, int index, int firstMessageIndex, TurnRecord record, int shardCount) {
    Map<Integer, List<String>> expected = new HashMap<>();
    for (TurnRecord.OutgoingMessage message : record.messages()) {
      for (String target : message.targets()) {
        addMessage(
            expected,
            ShardMap.createUniform(shardCount, false).getShardId(target),
            target,
            encodeContent(record.objectId(), message.payload()));
      }
    }
    Map<Integer, List<String>> actual = new HashMap<>();
    MessageBatch local = batch.messages.getFirst();
    IntStream.range(firstMessageIndex, batch.records.getMessageEndIndex(index))
        .forEach(next -> addMessage(actual, 0, local.getObjectId(next), local.copyContent(next)));
    if (batch.records.remoteSends != null) {
      Outbox[] outboxes = new Outbox[shardCount];
      Arrays.setAll(
          outboxes, shardId -> new Outbox(shardId, Outbox.Row.EMPTY, null, Long.MAX_VALUE));
      ShardObserver observer =
          new ShardObserver() {
            @Override
            public void onChunkSent(int shardId, ChannelMessage.Chunk chunk) {
              assertThat(shardId).isPositive();
              MessageBatch remote = ChunkParser.parseChunk(0, chunk);
              IntStream.range(0, remote.size)
                  .forEach(
                      next ->
                          addMessage(
                              actual, shardId, remote.getObjectId(next), remote.copyContent(next)));
            }
          };
      batch.records.remoteSends.appendSends(index, outboxes, observer);
      Arrays.stream(outboxes).forEach(outbox -> outbox.endChunk(observer));
    }
    assertThat(actual).isEqualTo(expected);
  }

  private static void addMessage(
      Map<Integer, List<String>> messagesByShard, int shardId, String target, byte[] content) {
    messagesByShard
        .computeIfAbsent(shardId, _ -> new ArrayList<>())
        .add(target + " " + HEX.formatHex(content));
  }

  private static byte[] encodeContent(String sender, byte[] payload) {
    ByteWriter output = new ByteWriter();
    output.writeString(sender);
    output.writeRaw(payload, 0, payload.length);
    return output.toByteArray();
  }

  private TurnRecord drawRecord() {
    return new TurnRecord(
        drawId(),
        drawNumber(),
        drawNumber(),
        random.nextInt(300),
        drawInput(),
        random.nextInt(1 << 11),
        drawNumber(),
        drawBytes(),
        drawList(() -> new TurnRecord.OutgoingMessage(drawList(this::drawId), drawBytes())),
        drawList(
            () ->
                new TurnRecord.CallReply(
                    random.nextBoolean() ? null : new CallKey(drawId(), drawId()), drawBytes())),
        drawList(this::drawBytes),
        random.nextBoolean() ? null : drawBytes());
  }

  private TurnInput drawInput() {
    return switch (random.nextInt(5)) {
      case 0 -> new TurnInput.Tick(drawNumber());
      case 1 -> new TurnInput.Call(new CallKey(drawId(), drawId()), random.nextLong());
      case 3 -> new TurnInput.MessageId(drawNumber(), drawNumber(), random.nextInt(1_000));
      default -> TurnInput.NONE;
    };
  }

  private String drawId() {
    return (random.nextInt(5) == 0 ? "orc/é" : "orc/") + drawNumber();
  }

  private long drawNumber() {
    return random.nextLong() >>> random.nextInt(1, Long.SIZE);
  }

  private byte[] drawBytes() {
    byte[] bytes = new byte[random.nextInt(1 << random.nextInt(9))];
    random.nextBytes(bytes);
    return bytes;
  }

  private <T> List<T> drawList(Supplier<T> drawElement) {
    return Stream.generate(drawElement).limit(random.nextInt(4)).toList();
  }
}
