package dev.leasehold.object.bulk;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.io.JsonEOFException;
import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.object.schedule.ObjectTimer;
import dev.leasehold.protocol.JsonText;
import dev.leasehold.protocol.ObjectIds;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Parses one line of an import file. An unknown field is an error, because a misspelled one would
 * lose its data.
 */
public final class ObjectLineParser {
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNameLength(Integer.MAX_VALUE).build())
          .build();
  private static final long MAX_SAFE_INTEGER = AssetLedger.MAX_BALANCE;
  private static final int MAX_QUOTED_LENGTH = 80;

  private final String line;
  private final JsonParser parser;

  private ObjectLineParser(String line, JsonParser parser) {
    this.line = line;
    this.parser = parser;
  }

  /** Parses UTF-8 JSON, or throws an {@link IllegalArgumentException} that names the cause. */
  public static ObjectLine parseLine(byte[] line) {
    String text = decodeLine(line);
    try (JsonParser parser = JSON.createParser(text.toCharArray())) {
      return new ObjectLineParser(text, parser).parseObject();
    } catch (JsonEOFException error) {
      throw new IllegalArgumentException(
          "invalid JSON: the line ends inside a value; each object must be on one line", error);
    } catch (JsonProcessingException error) {
      String location =
          error.getLocation() == null
              ? ""
              : " at byte "
                  + JsonText.encodeJson(
                          text.substring(
                              0, Math.clamp(error.getLocation().getCharOffset(), 0, text.length())))
                      .length;
      // Jackson suggests parser features, which a user of the command cannot enable.
      String cause =
          error.getOriginalMessage().replaceFirst(": enable `.*| \\(not recognized as one .*", "");
      throw new IllegalArgumentException("invalid JSON" + location + ": " + cause, error);
    } catch (IOException error) {
      throw new IllegalArgumentException("invalid JSON: " + error.getMessage(), error);
    }
  }

  private static String decodeLine(byte[] line) {
    try {
      return JsonText.decodeJson(line);
    } catch (CharacterCodingException error) {
      throw new IllegalArgumentException("invalid JSON: the text is not UTF-8", error);
    }
  }

  private ObjectLine parseObject() throws IOException {
    String id = null;
    byte[] state = null;
    int stateVersion = 0;
    String holder = null;
    long moveCount = 0;
    Map<String, Long> balances = Map.of();
    Boolean ticking = null;
    long tickNumber = 0;
    List<ObjectTimer> timers = List.of();
    boolean needsRuntimeFile = false;
    parser.nextToken();
    requireToken(JsonToken.START_OBJECT, "the line", "a JSON object");
    Set<String> fields = new HashSet<>();
    for (String field = readField(fields); field != null; field = readField(fields)) {
      switch (field) {
        case "id" -> id = readObjectId(field);
        case "state" -> state = readRawValue();
        case "stateVersion" -> stateVersion = (int) readInteger(field, 1, Integer.MAX_VALUE);
        case "holder" ->
            holder = parser.hasToken(JsonToken.VALUE_NULL) ? null : readObjectId(field);
        case "moveCount" -> moveCount = readInteger(field, 0, MAX_SAFE_INTEGER);
        case "balances" -> balances = readBalances();
        case "ticking" -> ticking = readBoolean(field);
        case "tickNumber" -> tickNumber = readInteger(field, 0, MAX_SAFE_INTEGER);
        case "timers" -> timers = readTimers();
        case "needsRuntimeFile" -> needsRuntimeFile = readBoolean(field);
        default ->
            throw createUnknownFieldError(
                field,
                "id, state, stateVersion, holder, moveCount, balances, ticking, tickNumber, timers and needsRuntimeFile");
      }
    }
    if (parser.nextToken() != null) {
      throw new IllegalArgumentException(
          "the line has more than one JSON value; lines must end with LF or CRLF");
    }
    if (moveCount > 0 && holder == null) {
      throw new IllegalArgumentException("moveCount requires a holder");
    }
    return new ObjectLine(
        requireField(id, "id"),
        requireField(state, "state"),
        stateVersion,
        holder,
        moveCount,
        balances,
        ticking,
        tickNumber,
        timers,
        needsRuntimeFile);
  }

  private Map<String, Long> readBalances() throws IOException {
    requireToken(JsonToken.START_OBJECT, "balances", "an object");
    Map<String, Long> balances = new LinkedHashMap<>();
    Set<String> currencies = new HashSet<>();
    for (String currency = readField(currencies);
        currency != null;
        currency = readField(currencies)) {
      if (!AssetLedger.isValidCurrency(currency)) {
        throw new IllegalArgumentException(
            "currency '"
                + abbreviateText(currency)
                + "' must have 1 to "
                + AssetLedger.MAX_CURRENCY_LENGTH
                + " characters");
      }
      balances.put(currency, readInteger("balances." + currency, 0, AssetLedger.MAX_BALANCE));
    }
    return balances;
  }

  private List<ObjectTimer> readTimers() throws IOException {
    requireToken(JsonToken.START_ARRAY, "timers", "an array");
    Map<String, ObjectTimer> timers = new LinkedHashMap<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      ObjectTimer timer = readTimer();
      if (timers.put(timer.name(), timer) != null) {
        throw new IllegalArgumentException(
            "timer '" + abbreviateText(timer.name()) + "' appears twice");
      }
    }
    return List.copyOf(timers.values());
  }

  private ObjectTimer readTimer() throws IOException {
    requireToken(JsonToken.START_OBJECT, "a timer", "an object");
    String name = null;
    Long dueTimeMillis = null;
    String method = null;
    byte[] arguments = {'{', '}'};
    Set<String> fields = new HashSet<>();
    for (String field = readField(fields); field != null; field = readField(fields)) {
      switch (field) {
        case "name" -> name = readString(field);
        case "dueTimeMs" -> dueTimeMillis = readInteger(field, 0, Long.MAX_VALUE);
        case "method" -> method = readString(field);
        case "args" -> arguments = readRawValue();
        default -> throw createUnknownFieldError(field, "name, dueTimeMs, method and args");
      }
    }
    return new ObjectTimer(
        requireField(name, "timers[].name"),
        requireField(dueTimeMillis, "timers[].dueTimeMs"),
        requireField(method, "timers[].method"),
        arguments);
  }

  /**
   * Advances to the next field's value and returns its name, or returns null at the end of the
   * object.
   */
  private @Nullable String readField(Set<String> earlierFields) throws IOException {
    String field = parser.nextFieldName();
    if (field != null) {
      if (!earlierFields.add(field)) {
        throw new IllegalArgumentException("field '" + abbreviateText(field) + "' appears twice");
      }
      parser.nextToken();
    }
    return field;
  }

  private byte[] readRawValue() throws IOException {
    int start = (int) parser.currentTokenLocation().getCharOffset();
    parser.skipChildren().finishToken();
    return JsonText.encodeJson(
        line.substring(start, (int) parser.currentLocation().getCharOffset()));
  }

  private String readString(String field) throws IOException {
    requireToken(JsonToken.VALUE_STRING, field, "a string");
    return parser.getText();
  }

  private String readObjectId(String field) throws IOException {
    String objectId = readString(field);
    if (!ObjectIds.isValid(objectId)) {
      throw createValueError(field, ObjectIds.SYNTAX);
    }
    return objectId;
  }

  private boolean readBoolean(String field) throws IOException {
    if (!parser.currentToken().isBoolean()) {
      throw createValueError(field, "true or false");
    }
    return parser.getBooleanValue();
  }

  /** Accepts every spelling of an integer, such as {@code 5.0} and {@code 1e3}. */
  private long readInteger(String field, long minimum, long maximum) throws IOException {
    long value;
    try {
      value =
          parser.currentToken().isNumeric()
              ? parser.getDecimalValue().longValueExact()
              : minimum - 1;
    } catch (ArithmeticException | NumberFormatException _) {
      value = minimum - 1;
    }
    if (value < minimum || value > maximum) {
      throw createValueError(field, "an integer from " + minimum + " to " + maximum);
    }
    return value;
  }

  private void requireToken(JsonToken expected, String field, String description)
      throws IOException {
    if (!parser.hasToken(expected)) {
      throw createValueError(field, description);
    }
  }

  private IllegalArgumentException createValueError(String field, String description)
      throws IOException {
    String text = abbreviateText(String.valueOf(parser.getText()));
    return new IllegalArgumentException(
        field
            + " must be "
            + description
            + "; found "
            + (parser.hasToken(JsonToken.VALUE_STRING) ? '"' + text + '"' : text));
  }

  private static IllegalArgumentException createUnknownFieldError(
      String field, String knownFields) {
    return new IllegalArgumentException(
        "unknown field '" + abbreviateText(field) + "'; the fields are " + knownFields);
  }

  private static <T> T requireField(@Nullable T value, String field) {
    if (value == null) {
      throw new IllegalArgumentException("field '" + field + "' is missing");
    }
    return value;
  }

  private static String abbreviateText(String text) {
    return text.length() <= MAX_QUOTED_LENGTH ? text : text.substring(0, MAX_QUOTED_LENGTH) + "...";
  }
}
