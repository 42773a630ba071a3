package dev.leasehold.object.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.leasehold.object.schedule.ObjectTimer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/** Formats one line of an export file. Fields with their default value are left out. */
public final class ObjectLineWriter {
  private static final JsonFactory JSON = new JsonFactory();
  private static final byte[] FIRST_LINE_END = ",\"needsRuntimeFile\":true}\n".getBytes(UTF_8);

  private ObjectLineWriter() {}

  /** Returns UTF-8 JSON that ends with a line feed. */
  public static byte[] formatLine(ObjectLine line) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream(line.state().length + 256);
    try (JsonGenerator json = JSON.createGenerator(output)) {
      json.writeStartObject();
      json.writeStringField("id", line.id());
      writeRawField(json, output, "state", line.state());
      json.writeNumberField("stateVersion", line.stateVersion());
      if (line.holder() != null) {
        json.writeStringField("holder", line.holder());
      }
      if (line.moveCount() > 0) {
        json.writeNumberField("moveCount", line.moveCount());
      }
      if (!line.balances().isEmpty()) {
        json.writeObjectFieldStart("balances");
        for (Map.Entry<String, Long> balance : line.balances().entrySet()) {
          json.writeNumberField(balance.getKey(), balance.getValue());
        }
        json.writeEndObject();
      }
      if (line.ticking() != null) {
        json.writeBooleanField("ticking", line.ticking());
      }
      if (line.tickNumber() > 0) {
        json.writeNumberField("tickNumber", line.tickNumber());
      }
      if (!line.timers().isEmpty()) {
        writeTimers(json, output, line.timers());
      }
      json.writeEndObject();
      json.writeRaw('\n');
    }
    return line.needsRuntimeFile() ? markFirstLine(output.toByteArray()) : output.toByteArray();
  }

  /** Returns {@code line}, a result of {@link #formatLine}, with {@code needsRuntimeFile}. */
  public static byte[] markFirstLine(byte[] line) {
    int fieldsLength = line.length - "}\n".length();
    return ByteBuffer.allocate(fieldsLength + FIRST_LINE_END.length)
        .put(line, 0, fieldsLength)
        .put(FIRST_LINE_END)
        .array();
  }

  private static void writeTimers(JsonGenerator json, OutputStream output, List<ObjectTimer> timers)
      throws IOException {
    json.writeArrayFieldStart("timers");
    for (ObjectTimer timer : timers) {
      json.writeStartObject();
      json.writeStringField("name", timer.name());
      json.writeNumberField("dueTimeMs", timer.dueTimeMillis());
      json.writeStringField("method", timer.method());
      writeRawField(json, output, "args", timer.arguments());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  /** Copies {@code value} to the target of {@code json}, which would convert it twice. */
  private static void writeRawField(
      JsonGenerator json, OutputStream output, String name, byte[] value) throws IOException {
    json.writeFieldName(name);
    json.writeRawValue("");
    json.flush();
    output.write(value);
  }
}
