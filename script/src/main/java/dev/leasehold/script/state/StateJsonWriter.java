package dev.leasehold.script.state;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes state values as JSON. A subclass adds script values. */
public class StateJsonWriter {
  static final String SORTED_MAP_KEY = "$sortedMap";
  static final String BYTES_KEY = "$bytes";

  /**
   * Wraps an object whose first key is one of these three, so that it is read back as an object.
   */
  static final String OBJECT_KEY = "$object";

  protected final JsonGenerator generator;
  private int depth;

  public StateJsonWriter(JsonGenerator generator) {
    this.generator = generator;
  }

  public static byte[] toJson(Object value) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator generator = StateJsonReader.JSON.createGenerator(output)) {
      new StateJsonWriter(generator).writeValue(value);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    return output.toByteArray();
  }

  public void writeValue(Object value) throws IOException {
    if (value instanceof Integer number) {
      generator.writeNumber(number);
    } else if (value instanceof String text) {
      generator.writeString(text);
    } else if (value instanceof Boolean flag) {
      generator.writeBoolean(flag);
    } else if (value instanceof Double number) {
      writeDouble(number);
    } else if (value instanceof Constant) {
      generator.writeNull();
    } else {
      switch ((Node) value) {
        case ObjectNode object -> writeObject(object);
        case ArrayNode array -> writeArray(array);
        case SortedMapNode map -> writeSortedMap(map);
        case BytesNode bytes -> {
          generator.writeStartObject();
          generator.writeBinaryField(BYTES_KEY, bytes.bytes);
          generator.writeEndObject();
        }
      }
    }
  }

  private void writeDouble(double number) throws IOException {
    if (!Double.isFinite(number)) {
      throw new InvalidValueException("is " + number + ", which is not a JSON value");
    } else if (number == Math.rint(number) && Math.abs(number) <= 0x1p53) {
      generator.writeNumber((long) number);
    } else {
      generator.writeNumber(number);
    }
  }

  protected void writeObject(ObjectNode object) throws IOException {
    if (object.get(SORTED_MAP_KEY) == null
        && object.get(BYTES_KEY) == null
        && object.get(OBJECT_KEY) == null) {
      writeProperties(object);
      return;
    }
    generator.writeStartObject();
    generator.writeFieldName(OBJECT_KEY);
    writeProperties(object);
    generator.writeEndObject();
  }

  protected final void writeProperties(ObjectNode object) throws IOException {
    generator.writeStartObject();
    for (int slot = 0; slot < object.getKeys().getSlotCount(); slot++) {
      Object value = object.getSlot(slot);
      if (value != null) {
        writeProperty(object.getKeys().getKey(slot), value);
      }
    }
    generator.writeEndObject();
  }

  protected void writeProperty(String key, Object value) throws IOException {
    if (value != Constant.UNDEFINED) {
      generator.writeFieldName(key);
      writeEntry(key, 0, value);
    }
  }

  private void writeArray(ArrayNode array) throws IOException {
    generator.writeStartArray();
    for (int index = 0; index < array.size(); index++) {
      writeEntry(null, index, Objects.requireNonNullElse(array.get(index), Constant.NULL));
    }
    generator.writeEndArray();
  }

  private void writeSortedMap(SortedMapNode map) throws IOException {
    generator.writeStartObject();
    generator.writeArrayFieldStart(SORTED_MAP_KEY);
    for (Map.Entry<String, Object> entry : map.entries.entrySet()) {
      generator.writeStartArray();
      generator.writeString(entry.getKey());
      writeEntry(entry.getKey(), 0, entry.getValue());
      generator.writeEndArray();
    }
    generator.writeEndArray();
    generator.writeEndObject();
  }

  /** Writes the value of a container's entry, naming the entry in any error. */
  protected final void writeEntry(@Nullable String key, int index, Object value)
      throws IOException {
    try {
      Linker.checkDepth(++depth);
      writeValue(value);
      depth--;
    } catch (InvalidValueException error) {
      throw error.prependEntry(key, index);
    }
  }
}
