package dev.leasehold.script.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JsonWriterTest {
  @Test
  void encodesEveryNonAsciiCodePointAsUtf8() {
    var text = new StringBuilder();
    IntStream.rangeClosed(0x7F, Character.MAX_CODE_POINT)
        .filter(codePoint -> Character.getType(codePoint) != Character.SURROGATE)
        .forEach(text::appendCodePoint);

    assertThat(
            Arrays.mismatch(
                encodeString(text.toString(), Integer.MAX_VALUE),
                ("\"" + text + "\"").getBytes(UTF_8)))
        .isEqualTo(-1);
  }

  @Test
  void escapesControlCharactersAndUnpairedSurrogates() {
    String text = "a/\"\\\n" + (char) 0x1F + (char) 0xDC00 + "b" + (char) 0xD800;

    assertThat(encodeString(text, 100))
        .asString(UTF_8)
        .isEqualTo("\"a/\\\"\\\\\\n\\u001F\\uDC00b\\uD800\"");
  }

  @Test
  void appliesTheLimitToEncodedBytes() {
    assertThat(encodeString("aé€", 8)).hasSize(8);
    assertThatThrownBy(() -> encodeString("aé€", 7)).isInstanceOf(InvalidValueException.class);
  }

  private static byte[] encodeString(String text, int maxBytes) {
    var writer = new JsonWriter(new byte[4], maxBytes);
    writer.writeString(text);
    return writer.toByteArray();
  }
}
