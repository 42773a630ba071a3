package dev.leasehold.script.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Base64;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes state values as JSON. A subclass adds script values. */
public class StateJsonWriter extends JsonWriter {
  public static final String SORTED_MAP_KEY = "$sortedMap";
  public static final String BYTES_KEY = "$bytes";

  /** Wraps an object that has one of these three keys, so that it is read back as an object. */
  static final String OBJECT_KEY = "$object";

  /** Follows {@link #OBJECT_KEY}, with the value null, for an object without a prototype. */
  static final String PROTOTYPE_KEY = "prototype";

  private static final byte[] NULL = "null".getBytes(UTF_8);
  private static final byte[] TRUE = "true".getBytes(UTF_8);
  private static final byte[] FALSE = "false".getBytes(UTF_8);

  /** Has a fraction, because Jackson and other parsers read {@code -0} as the integer 0. */
  private static final byte[] NEGATIVE_ZERO = "-0.0".getBytes(UTF_8);

  private int depth;

  /** Is false for arguments and results, which follow {@code JSON.stringify}. */
  private boolean keepsNegativeZero;

  protected StateJsonWriter(byte[] initialBuffer, int maxBytes) {
    super(initialBuffer, maxBytes);
  }

  public static byte[] toJson(Object value) {
    return toJson(value, Integer.MAX_VALUE);
  }

  public static byte[] toJson(Object value, int maxBytes) {
    StateJsonWriter writer = new StateJsonWriter(new byte[64], maxBytes);
    writer.keepsNegativeZero = true;
    writer.writeValue(value);
    return writer.toByteArray();
  }

  public void writeValue(Object value) {
    if (value instanceof Integer number) {
      writeInteger(number);
    } else if (value instanceof String text) {
      writeString(text);
    } else if (value instanceof Boolean flag) {
      writeBytes(flag ? TRUE : FALSE);
    } else if (value instanceof Number number) {
      writeDouble(number.doubleValue());
    } else if (value instanceof Constant) {
      writeBytes(NULL);
    } else {
      switch ((Node) value) {
        case ObjectNode object -> writeObject(object);
        case ArrayNode array -> writeArray(array);
        case SortedMapNode map -> writeWrapped(SORTED_MAP_KEY, () -> writePairs(map));
        case BytesNode bytes ->
            writeWrapped(
                BYTES_KEY,
                () -> writeString(Base64.getEncoder().encodeToString(bytes.getContents())));
      }
    }
  }

  private void writeDouble(double number) {
    if (!Double.isFinite(number)) {
      throw new InvalidValueException("is " + number + ", which is not a JSON value");
    } else if (keepsNegativeZero && Double.compare(number, -0.0) == 0) {
      writeBytes(NEGATIVE_ZERO);
    } else if (number == Math.rint(number) && Math.abs(number) <= 0x1p53) {
      writeInteger((long) number);
    } else {
      writeBytes(Double.toString(number).getBytes(UTF_8));
    }
  }

  private void writeWrapped(String key, Runnable valueWriter) {
    writeByte('{');
    writeKey(key);
    valueWriter.run();
    writeByte('}');
  }

  protected void writeObject(ObjectNode object) {
    if (object.hasPrototype
        && !hasValue(object, SORTED_MAP_KEY)
        && !hasValue(object, BYTES_KEY)
        && !hasValue(object, OBJECT_KEY)) {
      writeProperties(object);
    } else {
      writeWrapped(
          OBJECT_KEY,
          () -> {
            writeProperties(object);
            if (!object.hasPrototype) {
              writeKey(PROTOTYPE_KEY);
              writeBytes(NULL);
            }
          });
    }
  }

  private static boolean hasValue(ObjectNode object, String key) {
    Object value = object.get(key);
    return value != null && !value.equals(Constant.UNDEFINED);
  }

  protected final void writeProperties(ObjectNode object) {
    writeByte('{');
    for (int slot = 0; slot < object.getKeys().getSlotCount(); slot++) {
      Object value = object.getSlot(slot);
      if (value != null) {
        writeProperty(object.getKeys().getKey(slot), value);
      }
    }
    writeByte('}');
  }

  protected void writeProperty(String key, Object value) {
    if (value != Constant.UNDEFINED) {
      writeKey(key);
      writeEntry(key, 0, value);
    }
  }

  private void writeArray(ArrayNode array) {
    writeByte('[');
    for (int index = 0; index < array.size(); index++) {
      writeSeparator();
      writeEntry(null, index, Objects.requireNonNullElse(array.get(index), Constant.NULL));
    }
    writeByte(']');
  }

  private void writePairs(SortedMapNode map) {
    writeByte('[');
    map.getEntries()
        .forEach(
            (key, value) -> {
              writeSeparator();
              writeByte('[');
              writeString(key);
              writeByte(',');
              writeEntry(key, 0, value);
              writeByte(']');
            });
    writeByte(']');
  }

  /** Writes the value of a container's entry, naming the entry in any error. */
  protected final void writeEntry(@Nullable String key, int index, Object value) {
    try {
      Linker.checkDepth(++depth);
      writeValue(value);
      depth--;
    } catch (InvalidValueException error) {
      throw error.prependEntry(key, index);
    }
  }
}
