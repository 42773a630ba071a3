package dev.leasehold.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.regex.Pattern;

/**
 * Converts script data for Jackson, which accepts an unpaired surrogate in a key only if it is not
 * escaped.
 */
public final class JsonText {
  private static final Pattern ESCAPE =
      Pattern.compile("\\\\(?:u([dD][89a-fA-F]\\p{XDigit}{2})|\\\\)");
  private static final Pattern UNPAIRED_SURROGATE = Pattern.compile("\\p{Cs}");

  private JsonText() {}

  /**
   * Returns a factory for script data, whose keys can collide in Jackson's symbol table, and whose
   * keys and strings can exceed its default limits.
   */
  public static JsonFactory createFactory() {
    return JsonFactory.builder()
        .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
        .streamReadConstraints(
            StreamReadConstraints.builder()
                .maxStringLength(Integer.MAX_VALUE)
                .maxNameLength(Integer.MAX_VALUE)
                .build())
        .build();
  }

  /** Decodes UTF-8 strictly, and replaces the escapes of surrogates with those characters. */
  public static String decodeJson(byte[] json) throws CharacterCodingException {
    String text = new String(json, UTF_8);
    if (text.indexOf(0xFFFD) >= 0) {
      text = UTF_8.newDecoder().decode(ByteBuffer.wrap(json)).toString();
    }
    // Searching without the patterns is many times faster.
    if (!text.contains("\\u")) {
      return text;
    }
    return ESCAPE
        .matcher(text)
        .replaceAll(
            match ->
                match.group(1) == null
                    ? "$0"
                    : String.valueOf((char) Integer.parseInt(match.group(1), 16)));
  }

  /** Reverses {@link #decodeJson}. */
  public static byte[] encodeJson(String text) {
    if (!containsSurrogate(text)) {
      return text.getBytes(UTF_8);
    }
    return UNPAIRED_SURROGATE
        .matcher(text)
        .replaceAll(match -> "\\\\u%04X".formatted((int) match.group().charAt(0)))
        .getBytes(UTF_8);
  }

  private static boolean containsSurrogate(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        return true;
      }
    }
    return false;
  }
}
