package dev.leasehold.worker.executor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.TurnRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordBufferTest {
  @Test
  void writesTheEncodingOfTurnRecordBeforeAndAfterClear() {
    CallKey key = new CallKey("player/1", "call-1");
    List<String> targets = List.of("box/2", "box/ä");
    RecordBuffer buffer = new RecordBuffer();
    buffer.epoch = 1;
    buffer.version = 200;
    buffer.release = 3;
    buffer.input = new TurnInput.Call(key, -4);
    buffer.flags = 500;
    buffer.wakeTimeMillis = 6L << 40;
    buffer.data.writeByte(7);
    buffer.addMessage(targets, createWriter("first"));
    buffer.addMessage(List.of("box/3"), createWriter(""));
    buffer.addReply(null, createWriter("own"));
    buffer.addReply(key, createWriter("earlier"));
    buffer.addEvent(createWriter("event".repeat(50)));
    buffer.deadLetter = encodeText("letter");
    assertEncoding(
        buffer,
        new TurnRecord(
            "box/1",
            1,
            200,
            3,
            new TurnInput.Call(key, -4),
            500,
            6L << 40,
            new byte[] {7},
            List.of(
                new TurnRecord.OutgoingMessage(targets, encodeText("first")),
                new TurnRecord.OutgoingMessage(List.of("box/3"), encodeText(""))),
            List.of(
                new TurnRecord.CallReply(null, encodeText("own")),
                new TurnRecord.CallReply(key, encodeText("earlier"))),
            List.of(encodeText("event".repeat(50))),
            encodeText("letter")));

    buffer.clear();
    assertEncoding(
        buffer,
        new TurnRecord(
            "box/1",
            1,
            200,
            3,
            TurnInput.NONE,
            500,
            6L << 40,
            new byte[0],
            List.of(),
            List.of(),
            List.of(),
            null));
  }

  private static void assertEncoding(RecordBuffer buffer, TurnRecord expected) {
    ByteWriter output = new ByteWriter();
    buffer.writeTo(output, expected.objectId());
    assertThat(output.toByteArray()).isEqualTo(TurnRecord.CODEC.encode(expected));
  }

  private static ByteWriter createWriter(String text) {
    ByteWriter writer = new ByteWriter();
    writer.writeRaw(encodeText(text), 0, text.length());
    return writer;
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(UTF_8);
  }
}
