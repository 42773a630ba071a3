package dev.leasehold.benchmark.feature;

import static dev.leasehold.admin.client.AdminClient.JSON;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws arguments whose JSON has about {@code byteCount} bytes. */
final class RandomPayloads {
  private static final int TEXT_OVERHEAD_BYTES = "{\"text\":\"\"}".length();
  private static final List<String> WORDS =
      List.of(
          "sword ", "\"hall\" ", "line\n", "größer ", "привет ", "世界", "\uD83D\uDDE1 ", "a\\b ");

  private RandomPayloads() {}

  static JsonNode drawAscii(RandomGenerator random, int byteCount) {
    return JSON.createObjectNode()
        .put("text", drawLetters(random, byteCount - TEXT_OVERHEAD_BYTES));
  }

  /** The text has escapes, and characters of one to four bytes. */
  static JsonNode drawText(RandomGenerator random, int byteCount) {
    int[] wordBytes =
        WORDS.stream().mapToInt(word -> countBytes(JSON.valueToTree(word)) - 2).toArray();
    var text = new StringBuilder();
    for (int length = TEXT_OVERHEAD_BYTES; length < byteCount; ) {
      int index = random.nextInt(WORDS.size());
      text.append(WORDS.get(index));
      length += wordBytes[index];
    }
    return JSON.createObjectNode().put("text", text.toString());
  }

  /** Many small objects with integers, fractions and short strings. */
  static JsonNode drawRecords(RandomGenerator random, int byteCount) {
    ObjectNode payload = JSON.createObjectNode();
    ArrayNode records = payload.putArray("records");
    for (int length = 0; length < byteCount; ) {
      ObjectNode record =
          records
              .addObject()
              .put("name", drawLetters(random, random.nextInt(3, 12)))
              .put("level", random.nextInt(100_000))
              .put("weight", (2 * random.nextInt(50_000) + 1) / 100.0)
              .put("isBound", random.nextBoolean());
      record.putArray("slots").add(random.nextInt(40)).add(random.nextInt(40));
      length += countBytes(record) + 1;
    }
    return payload;
  }

  private static int countBytes(JsonNode value) {
    try {
      return JSON.writeValueAsBytes(value).length;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String drawLetters(RandomGenerator random, int length) {
    return new String(random.ints(length, 'a', 'z' + 1).toArray(), 0, length);
  }
}
