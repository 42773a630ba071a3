package dev.leasehold.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ErrorCode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArgumentsTest {
  @Test
  void hashIgnoresSerialization() {
    assertThat(parse("\uFEFF {\"b\": [1.0, \"\\u00e9\"],\r\n \"a\": null}\n").hash())
        .isEqualTo(parse("{\"a\":null,\"b\":[1e0,\"é\"]}").hash());
  }

  @Test
  void digestDistinguishesValuesAndMethods() {
    List<String> values =
        new ArrayList<>(
            List.of(
                "null",
                "true",
                "false",
                "0",
                "1",
                "91",
                "\"\"",
                "\"1\"",
                "\"null\"",
                "\"\\u0000\"",
                "\"abcde\"",
                "\"bbcde\"",
                "[]",
                "{}"));
    for (int round = 0; round < 2; round++) {
      for (String left : List.copyOf(values)) {
        for (String right : List.copyOf(values.subList(0, 14))) {
          values.add("[" + left + "," + right + "]");
          values.add("{\"a\":" + left + ",\"b\":" + right + "}");
        }
        values.add("[" + left + "]");
      }
    }
    Set<String> distinctValues = new HashSet<>(values);
    long digestCount =
        distinctValues.stream()
            .map(ArgumentsTest::parse)
            .flatMap(arguments -> Stream.of("buy", "bid").map(arguments::computeDigest))
            .distinct()
            .count();
    assertThat(digestCount).isEqualTo(2L * distinctValues.size());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {" ", "{", "{} {}", "[1,]", "NaN", "1e999", "{'a':1}", "\"\n\"", "01", "1x"})
  void rejectsMalformedJson(String json) {
    assertRejected(json.getBytes(UTF_8), ErrorCode.INVALID_REQUEST);
  }

  @Test
  void rejectsOtherEncodings() {
    assertRejected("{}".getBytes(StandardCharsets.UTF_16), ErrorCode.INVALID_REQUEST);
    assertRejected("{}".getBytes(StandardCharsets.UTF_16LE), ErrorCode.INVALID_REQUEST);
    assertRejected(HexFormat.of().parseHex("22c0af22"), ErrorCode.INVALID_REQUEST);
  }

  @Test
  void enforcesLimitsExactly() {
    assertThat(parse("[".repeat(64) + "]".repeat(64)).json()).hasSize(128);
    assertRejected(("[".repeat(65) + "]".repeat(65)).getBytes(UTF_8), ErrorCode.INVALID_REQUEST);
    String largest = '"' + "x".repeat(Arguments.MAX_BYTES - 2) + '"';
    assertThat(parse(largest).json()).hasSize(Arguments.MAX_BYTES);
    assertRejected((largest + " ").getBytes(UTF_8), ErrorCode.TOO_LARGE);
  }

  private static Arguments parse(String json) {
    return Arguments.parse(json.getBytes(UTF_8));
  }

  private static void assertRejected(byte[] json, ErrorCode expected) {
    assertThatThrownBy(() -> Arguments.parse(json))
        .isInstanceOfSatisfying(
            ApiException.class, error -> assertThat(error.getCode()).isEqualTo(expected));
  }

  @Test
  void rejectsIntegerThatWouldBeRounded() {
    assertThatThrownBy(() -> parse("{\"order\":{\"id\":9007199254740993}}"))
        .hasMessageContainingAll("/order/id", "string");
    assertRejected("-81234567890123457".getBytes(UTF_8), ErrorCode.INVALID_REQUEST);
    // 2^60 exactly, and as JavaScript prints it.
    assertThat(parse("1152921504606846976").hash()).isEqualTo(parse("1152921504606847000").hash());
  }
}
