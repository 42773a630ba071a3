package dev.leasehold.script.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads what {@link StateJsonWriter} writes, into nodes that are not saved yet. */
public final class StateJsonReader {
  /** A sorted map takes three JSON levels. */
  public static final JsonFactory JSON =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(3 * StateTree.MAX_DEPTH)
                  .maxStringLength(2 * StateTree.MAX_BYTES)
                  .maxNameLength(StateTree.MAX_BYTES)
                  .build())
          .build();

  private StateJsonReader() {}

  /** Parses one JSON value, or throws {@link IllegalArgumentException}. */
  public static Object parse(byte[] json) {
    try (JsonParser parser = createParser(json)) {
      requireFormat(parser.nextToken() != null, "state must not be empty");
      Object value = readValue(parser);
      requireFormat(parser.nextToken() == null, "state must be one JSON value");
      return value;
    } catch (JsonProcessingException error) {
      throw new IllegalArgumentException(
          "state is not valid JSON: " + error.getOriginalMessage(), error);
    } catch (IOException error) {
      throw new IllegalArgumentException("state is not valid UTF-8", error);
    }
  }

  /**
   * Decodes first, because Jackson's byte parser refuses an escaped unpaired surrogate in a key.
   */
  public static JsonParser createParser(byte[] json) throws IOException {
    java.nio.CharBuffer text = UTF_8.newDecoder().decode(ByteBuffer.wrap(json));
    return JSON.createParser(text.array(), 0, text.limit());
  }

  /**
   * Returns the state value of a number: an {@code Integer} if that is exact, else a finite {@code
   * Double}.
   */
  public static Object normalizeNumber(double number) {
    if (!Double.isFinite(number)) {
      throw new InvalidValueException("is " + number + ", which cannot be saved");
    }
    if (Double.compare(number, (int) number) == 0) {
      return (int) number;
    }
    return number;
  }

  private static Object readValue(JsonParser parser) throws IOException {
    return switch (parser.currentToken()) {
      case START_OBJECT -> readObject(parser);
      case START_ARRAY -> {
        List<Object> elements = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          elements.add(readValue(parser));
        }
        yield new ArrayNode(elements.toArray());
      }
      case VALUE_STRING -> parser.getText();
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> {
        double number = parser.getNumberValue().doubleValue();
        requireFormat(
            Double.isFinite(number), "numbers in state must be within the range of a double");
        yield normalizeNumber(number);
      }
      case VALUE_TRUE -> true;
      case VALUE_FALSE -> false;
      default -> Constant.NULL;
    };
  }

  private static Node readObject(JsonParser parser) throws IOException {
    String firstKey = parser.nextFieldName();
    Node node;
    if (StateJsonWriter.SORTED_MAP_KEY.equals(firstKey)) {
      node = readSortedMap(parser);
    } else if (StateJsonWriter.BYTES_KEY.equals(firstKey)) {
      requireFormat(parser.nextToken() == JsonToken.VALUE_STRING, "$bytes must be a base64 string");
      node = new BytesNode(parser.getBinaryValue());
    } else if (StateJsonWriter.OBJECT_KEY.equals(firstKey)) {
      requireFormat(parser.nextToken() == JsonToken.START_OBJECT, "$object must be an object");
      node = readProperties(parser, parser.nextFieldName());
    } else {
      return readProperties(parser, firstKey);
    }
    requireFormat(
        parser.nextToken() == JsonToken.END_OBJECT,
        firstKey + " must be the only key of its object");
    return node;
  }

  private static Node readProperties(JsonParser parser, @Nullable String firstKey)
      throws IOException {
    Map<String, Object> properties = new LinkedHashMap<>();
    for (String key = firstKey; key != null; key = parser.nextFieldName()) {
      parser.nextToken();
      properties.put(key, readValue(parser));
    }
    return new ObjectNode(
        properties.keySet().toArray(new String[0]), properties.values().toArray());
  }

  private static Node readSortedMap(JsonParser parser) throws IOException {
    String format = "$sortedMap must be an array of [key, value] pairs with distinct string keys";
    SortedMapNode map = new SortedMapNode();
    requireFormat(parser.nextToken() == JsonToken.START_ARRAY, format);
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      requireFormat(
          parser.isExpectedStartArrayToken() && parser.nextToken() == JsonToken.VALUE_STRING,
          format);
      String key = parser.getText();
      requireFormat(parser.nextToken() != JsonToken.END_ARRAY, format);
      requireFormat(
          map.entries.put(key, readValue(parser)) == null
              && parser.nextToken() == JsonToken.END_ARRAY,
          format);
    }
    return map;
  }

  private static void requireFormat(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }
}
