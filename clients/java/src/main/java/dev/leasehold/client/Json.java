package dev.leasehold.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NumericNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.regex.Pattern;

/** The client's Jackson configuration. */
final class Json {
  /** A key in a result or event can exceed Jackson's default limit of 50,000 characters. */
  private static final StreamReadConstraints READ_LIMITS =
      StreamReadConstraints.builder().maxNameLength(Integer.MAX_VALUE).build();

  static final ObjectMapper MAPPER =
      new ObjectMapper(
              JsonFactory.builder()
                  // Players choose keys, which can collide in the shared symbol table and corrupt
                  // it.
                  .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                  .streamReadConstraints(READ_LIMITS)
                  .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
                  .addDecorator((factory, generator) -> new FiniteNumberGenerator(generator))
                  .build())
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT);

  private static final ObjectReader READER = MAPPER.reader(new LargeIntegerNodeFactory());

  private static final Pattern ESCAPE =
      Pattern.compile("\\\\(?:u([dD][89a-fA-F]\\p{XDigit}{2})|\\\\)");

  private Json() {}

  /** Jackson accepts an unpaired surrogate in a key only if it is not escaped. */
  static JsonNode parseText(String text) throws JsonProcessingException {
    if (!text.contains("\\u")) {
      return READER.readTree(text);
    }
    return READER.readTree(
        ESCAPE
            .matcher(text)
            .replaceAll(
                match ->
                    match.group(1) == null
                        ? "$0"
                        : String.valueOf((char) Integer.parseInt(match.group(1), 16))));
  }

  static byte[] serializeArguments(Object arguments) {
    try {
      return MAPPER.writeValueAsBytes(arguments);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(
          "arguments cannot be serialized as JSON: " + e.getOriginalMessage(), e);
    }
  }

  static ObjectNode createRequest(String operation) {
    return MAPPER.createObjectNode().put("op", operation);
  }

  /** The server writes an integer above 2^53 with an exponent, which would bind to no long. */
  private static final class LargeIntegerNodeFactory extends JsonNodeFactory {
    private static final long serialVersionUID = 1;

    @Override
    public NumericNode numberNode(double value) {
      return Math.abs(value) > 0x1p53 && value >= -0x1p63 && value < 0x1p63
          ? numberNode((long) value)
          : super.numberNode(value);
    }
  }
}
