package dev.leasehold.script.state;

import static java.util.Objects.requireNonNull;

import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads what {@link StateJsonWriter} writes, into nodes that are not saved yet. */
public final class StateJsonReader extends JsonReader {
  private StateJsonReader(byte[] json) {
    super(json);
  }

  /** Parses one JSON value, or throws {@link IllegalArgumentException}. */
  public static Object parse(byte[] json) {
    try {
      return new StateJsonReader(json).readDocument();
    } catch (InvalidValueException error) {
      throw new IllegalArgumentException(error.prependPath("state").getMessage(), error);
    }
  }

  @Override
  protected Object createArray(Object[] elements) {
    return new ArrayNode(elements);
  }

  @Override
  protected Object createString(@Nullable String text) {
    return text == null ? Constant.NULL : text;
  }

  @Override
  protected Object readObject() {
    String firstKey = readFirstKey();
    Node node;
    if (StateJsonWriter.SORTED_MAP_KEY.equals(firstKey)) {
      node = convertSortedMap(readValue());
    } else if (StateJsonWriter.BYTES_KEY.equals(firstKey)) {
      if (!(readValue() instanceof String text)) {
        throw new IllegalArgumentException("$bytes must be a base64 string");
      }
      node = new BytesNode(Base64.getDecoder().decode(text));
    } else if (StateJsonWriter.OBJECT_KEY.equals(firstKey)) {
      return readWrappedObject();
    } else {
      return readProperties(firstKey);
    }
    if (readNextKey() != null) {
      throw new IllegalArgumentException(firstKey + " must be the only key of its object");
    }
    return node;
  }

  private Node readWrappedObject() {
    requireToken('{');
    ObjectNode object = readProperties(readFirstKey());
    String nextKey = readNextKey();
    object.hasPrototype = nextKey == null;
    if (nextKey != null
        && !(nextKey.equals(StateJsonWriter.PROTOTYPE_KEY)
            && readValue().equals(Constant.NULL)
            && readNextKey() == null)) {
      throw new IllegalArgumentException(
          "Only \"prototype\": null may follow $object in its object");
    }
    return object;
  }

  private ObjectNode readProperties(@Nullable String firstKey) {
    Map<String, Object> properties = new LinkedHashMap<>();
    for (String key = firstKey; key != null; key = readNextKey()) {
      properties.put(key, readEntry(key, 0));
    }
    return new ObjectNode(
        properties.keySet().toArray(new String[0]), properties.values().toArray());
  }

  private static Node convertSortedMap(Object value) {
    String format = "$sortedMap must be an array of [key, value] pairs with distinct string keys";
    if (!(value instanceof ArrayNode pairs)) {
      throw new IllegalArgumentException(format);
    }
    SortedMapNode map = new SortedMapNode();
    for (int index = 0; index < pairs.size(); index++) {
      if (!(pairs.get(index) instanceof ArrayNode pair
              && pair.size() == 2
              && pair.get(0) instanceof String key)
          || map.entries.put(key, requireNonNull(pair.get(1))) != null) {
        throw new IllegalArgumentException(format + ", but element " + index + " is not one");
      }
    }
    return map;
  }
}
