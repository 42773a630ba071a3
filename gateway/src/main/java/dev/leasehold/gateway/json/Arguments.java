package dev.leasehold.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.Signal;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;

/**
 * A call's validated arguments.
 *
 * @param json the client's bytes, which are forwarded unchanged
 * @param hash a hash of the JSON value. It ignores whitespace, escapes, number notation and member
 *     order, so a retry that was serialized again still matches its call ID.
 */
public record Arguments(byte[] json, long hash) {
  public static final int MAX_BYTES = 1 << 20;
  public static final int MAX_DEPTH = 64;
  public static final Arguments EMPTY = parse("{}".getBytes(UTF_8));

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Validates a request body. It may start with a byte order mark; empty means <code>{}</code>. */
  public static Arguments parse(byte[] body) {
    boolean hasByteOrderMark =
        body.length >= 3
            && body[0] == (byte) 0xEF
            && body[1] == (byte) 0xBB
            && body[2] == (byte) 0xBF;
    byte[] json = hasByteOrderMark ? Arrays.copyOfRange(body, 3, body.length) : body;
    if (json.length == 0) {
      return EMPTY;
    }
    checkSize(json.length);
    return new Arguments(json, JsonInput.parseDocument(json, parser -> hashValue(parser, 1)));
  }

  /**
   * Validates the member value at the current token of {@code parser}, which reads {@code source}.
   */
  public static Arguments readMember(JsonParser parser, byte[] source) throws IOException {
    int start = (int) parser.currentTokenLocation().getByteOffset();
    long hash = hashValue(parser, 1);
    int end = (int) parser.currentLocation().getByteOffset();
    checkSize(end - start);
    return new Arguments(Arrays.copyOfRange(source, start, end), hash);
  }

  /**
   * Returns the digest that the shard stores with the call ID, so it is part of the stored format.
   */
  public long computeDigest(String method) {
    return hashText(hash, method.toCharArray(), 0, method.length());
  }

  /** Throws an {@link ApiException} if these are too large for a signal. */
  public Signal toSignal(String name, String caller, boolean isFromPlayer) {
    if (json.length > Signal.MAX_ARGUMENT_BYTES) {
      throw new ApiException(
          ErrorCode.TOO_LARGE,
          "the arguments of a signal (%d bytes) exceed the limit of %d bytes"
              .formatted(json.length, Signal.MAX_ARGUMENT_BYTES));
    }
    return new Signal(name, json, caller, isFromPlayer);
  }

  private static void checkSize(int byteCount) {
    if (byteCount > MAX_BYTES) {
      throw new ApiException(
          ErrorCode.TOO_LARGE,
          "arguments (" + byteCount + " bytes) exceed the limit of " + MAX_BYTES + " bytes");
    }
  }

  /** Each kind of value is seeded with a character of its JSON syntax. */
  private static long hashValue(JsonParser parser, int depth) throws IOException {
    JsonToken token = parser.currentToken();
    if (depth > MAX_DEPTH && token.isStructStart()) {
      throw JsonInput.createError("arguments are nested deeper than " + MAX_DEPTH + " levels");
    }
    return switch (token) {
      case START_OBJECT -> {
        long sum = 0;
        while (parser.nextToken() != JsonToken.END_OBJECT) {
          long nameHash = hashCurrentText(':', parser);
          parser.nextToken();
          sum += combineHashes(nameHash, hashValue(parser, depth + 1));
        }
        yield combineHashes('{', sum);
      }
      case START_ARRAY -> {
        long hash = '[';
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          hash = combineHashes(hash, hashValue(parser, depth + 1));
        }
        yield combineHashes(hash, ']');
      }
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> {
        double value = parser.getDoubleValue();
        if (Double.isInfinite(value)) {
          throw JsonInput.createError(
              "number (" + parser.getText() + ") exceeds the range of a double");
        }
        if (token == JsonToken.VALUE_NUMBER_INT && Math.abs(value) >= 0x1p53) {
          requireExactInteger(parser, value);
        }
        yield combineHashes('0', Double.doubleToLongBits(value));
      }
      case VALUE_STRING -> hashCurrentText('"', parser);
      default -> hashCurrentText('n', parser);
    };
  }

  /** Accepts the exact value of {@code value}, and its shortest form, which JavaScript prints. */
  private static void requireExactInteger(JsonParser parser, double value) throws IOException {
    BigDecimal integer = new BigDecimal(parser.getText());
    if (integer.compareTo(new BigDecimal(value)) != 0
        && integer.compareTo(BigDecimal.valueOf(value)) != 0) {
      throw JsonInput.createError(
          "the integer at '%s' (%s) would be rounded to a double; send it as a string"
              .formatted(parser.getParsingContext().pathAsPointer(), parser.getText()));
    }
  }

  private static long hashCurrentText(long seed, JsonParser parser) throws IOException {
    return hashText(
        seed, parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength());
  }

  private static long hashText(long seed, char[] text, int offset, int length) {
    long hash = combineHashes(seed, length);
    long word = 0;
    for (int index = 0; index < length; index++) {
      word = (word << Character.SIZE) | text[offset + index];
      if (index % 4 == 3) {
        hash = combineHashes(hash, word);
      }
    }
    return combineHashes(hash, word);
  }

  private static long combineHashes(long hash, long value) {
    long mixed = (hash * MULTIPLIER) ^ value;
    mixed = (mixed ^ (mixed >>> 32)) * MULTIPLIER;
    mixed = (mixed ^ (mixed >>> 29)) * MULTIPLIER;
    return mixed ^ (mixed >>> 32);
  }
}
