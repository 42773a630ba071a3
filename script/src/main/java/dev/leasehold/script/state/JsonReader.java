package dev.leasehold.script.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.NumberInput;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A strict parser of UTF-8 JSON that builds its subclass's values directly. Jackson is not used
 * here because it refuses keys that scripts can create, and costs more per message
 * (journal/decisions/scripts/script-turn-cost.md). Malformed input throws {@link
 * IllegalArgumentException}, and an integer that a double cannot hold throws {@link
 * InvalidValueException}.
 */
public abstract class JsonReader {
  /** Is not JSON. See {@link #readPlaceholder}. */
  public static final char PLACEHOLDER = '@';

  /** A sorted map takes three JSON levels. */
  private static final int MAX_DEPTH = 3 * StateTree.MAX_DEPTH + 3;

  private static final int MAX_INT_DIGIT_COUNT = 9;

  private static final char REPLACEMENT_CHARACTER = '\uFFFD';

  private final byte[] json;
  private int position;
  private int depth;

  protected JsonReader(byte[] json) {
    this.json = json;
  }

  /**
   * Reads the properties of an object with {@link #readFirstKey}, {@link #readValue} and {@link
   * #readNextKey}.
   */
  protected abstract Object readObject();

  protected abstract Object createArray(Object[] elements);

  /** Converts a string, or JSON's {@code null}. */
  protected abstract Object createString(@Nullable String text);

  /** Lets a subclass accept {@link #PLACEHOLDER}, the next token, in place of a value. */
  protected Object readPlaceholder() {
    throw createError("a value");
  }

  public final Object readDocument() {
    Object value = readValue();
    if (peekToken() != -1) {
      throw createError("the end of the text");
    }
    return value;
  }

  protected final Object readValue() {
    return switch (peekToken()) {
      case '{', '[' -> {
        if (++depth > MAX_DEPTH) {
          throw createError("at most " + MAX_DEPTH + " levels of nesting");
        }
        Object container = json[position++] == '{' ? readObject() : readArray();
        depth--;
        yield container;
      }
      case '"' -> createString(readString());
      case 't' -> readLiteral("true", true);
      case 'f' -> readLiteral("false", false);
      case 'n' -> readLiteral("null", createString(null));
      case PLACEHOLDER -> readPlaceholder();
      default -> readNumber();
    };
  }

  /**
   * Reads the value of {@code key} or, if that is null, of {@code index}, and names it in an error.
   */
  protected final Object readEntry(@Nullable String key, int index) {
    try {
      return readValue();
    } catch (InvalidValueException error) {
      throw error.prependEntry(key, index);
    }
  }

  /** Throws unless {@code digits} are the exact value of {@code number}, or its shortest form. */
  protected void checkLargeInteger(String digits, double number) {
    BigDecimal integer = new BigDecimal(digits);
    if (integer.compareTo(new BigDecimal(number)) != 0
        && integer.compareTo(BigDecimal.valueOf(number)) != 0) {
      throw new InvalidValueException(
          "is "
              + digits
              + ", an integer that a JavaScript number cannot hold; write it as a string");
    }
  }

  /** Returns null if the object is empty. */
  protected final @Nullable String readFirstKey() {
    return skipToken('}') ? null : readKey();
  }

  /** Returns null at the end of the object. */
  protected final @Nullable String readNextKey() {
    if (skipToken(',')) {
      return readKey();
    }
    requireToken('}');
    return null;
  }

  protected final void requireToken(char token) {
    if (!skipToken(token)) {
      throw createError("'" + token + "'");
    }
  }

  /** Advances past {@code expected} if the text continues with exactly those bytes. */
  protected final boolean skipBytes(byte[] expected) {
    if (expected.length > json.length - position) {
      return false;
    }
    for (int index = 0; index < expected.length; index++) {
      if (json[position + index] != expected[index]) {
        return false;
      }
    }
    position += expected.length;
    return true;
  }

  protected final String readKey() {
    String key = readString();
    requireToken(':');
    return key;
  }

  private Object readArray() {
    List<Object> elements = new ArrayList<>();
    if (!skipToken(']')) {
      do {
        elements.add(readEntry(null, elements.size()));
      } while (skipToken(','));
      requireToken(']');
    }
    return createArray(elements.toArray());
  }

  private Object readLiteral(String text, Object value) {
    for (int index = 0; index < text.length(); index++) {
      if (!skipByte(text.charAt(index))) {
        throw createError(text);
      }
    }
    return value;
  }

  private Object readNumber() {
    int start = position;
    boolean isNegative = skipByte('-');
    int magnitude = skipByte('0') ? 0 : readDigits();
    int integerEnd = position;
    if (skipByte('.')) {
      readDigits();
    }
    if (skipByte('e') || skipByte('E')) {
      if (!skipByte('+')) {
        skipByte('-');
      }
      readDigits();
    }
    if (position == integerEnd
        && position - start <= MAX_INT_DIGIT_COUNT
        && (magnitude != 0 || !isNegative)) {
      return isNegative ? -magnitude : magnitude;
    }
    String text = new String(json, start, position - start, StandardCharsets.ISO_8859_1);
    double number = NumberInput.parseDouble(text, /* useFastParser= */ true);
    if (Double.isInfinite(number)) {
      throw createError("a number within the range of a double");
    } else if (position == integerEnd && Math.abs(number) >= 0x1p53) {
      checkLargeInteger(text, number);
    }
    return Numbers.boxFiniteNumber(number);
  }

  /** The result overflows if there are more than {@link #MAX_INT_DIGIT_COUNT} digits. */
  private int readDigits() {
    int start = position;
    int value = 0;
    while (peekByte() >= '0' && peekByte() <= '9') {
      value = value * 10 + (json[position++] - '0');
    }
    if (position == start) {
      throw createError("a value");
    }
    return value;
  }

  private String readString() {
    requireToken('"');
    String text = readUnescapedText();
    if (skipByte('"')) {
      return text;
    }
    StringBuilder builder = new StringBuilder(text);
    while (!skipByte('"')) {
      builder.append(readEscape()).append(readUnescapedText());
    }
    return builder.toString();
  }

  private String readUnescapedText() {
    int start = position;
    int end = start;
    int allBits = 0;
    while (end < json.length
        && json[end] != '"'
        && json[end] != '\\'
        && (json[end] & 0xFF) >= ' ') {
      allBits |= json[end++];
    }
    position = end;
    if (allBits >= 0) {
      return new String(json, start, end - start, StandardCharsets.ISO_8859_1);
    }
    String text = new String(json, start, end - start, UTF_8);
    if (text.indexOf(REPLACEMENT_CHARACTER) < 0) {
      return text;
    }
    // Only a decoder tells malformed input from that character, but creating one costs more.
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(json, start, end - start)).toString();
    } catch (CharacterCodingException error) {
      throw new IllegalArgumentException(
          "Invalid JSON: the string at byte " + start + " is not UTF-8", error);
    }
  }

  private char readEscape() {
    if (!skipByte('\\')) {
      throw createError("the end of the string");
    }
    if (skipByte('u')) {
      int codeUnit = 0;
      for (int index = 0; index < 4; index++) {
        if (!HexFormat.isHexDigit(peekByte())) {
          throw createError("a hexadecimal digit");
        }
        codeUnit = codeUnit * 16 + HexFormat.fromHexDigit(json[position++]);
      }
      return (char) codeUnit;
    }
    int index = JsonWriter.ESCAPE_LETTERS.indexOf(peekByte());
    if (index < 0) {
      throw createError("an escape sequence");
    }
    position++;
    return JsonWriter.ESCAPED_CHARACTERS.charAt(index);
  }

  private int peekByte() {
    return position < json.length ? json[position] & 0xFF : -1;
  }

  private boolean skipByte(char expected) {
    boolean matches = peekByte() == expected;
    position += matches ? 1 : 0;
    return matches;
  }

  private int peekToken() {
    int next = peekByte();
    while (next <= ' ' && (next == ' ' || next == '\n' || next == '\r' || next == '\t')) {
      position++;
      next = peekByte();
    }
    return next;
  }

  protected final boolean skipToken(char token) {
    return peekToken() == token && skipByte(token);
  }

  private IllegalArgumentException createError(String expected) {
    return new IllegalArgumentException(
        "Invalid JSON: expected " + expected + " at byte " + position);
  }
}
