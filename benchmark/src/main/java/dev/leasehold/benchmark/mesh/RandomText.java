package dev.leasehold.benchmark.mesh;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Base64;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Random bytes in base64, in which a compressor finds no repetition. */
final class RandomText {
  private RandomText() {}

  static String drawText(int length, RandomGenerator random) {
    byte[] bytes = new byte[Math.max(0, length) / 4 * 3];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  /**
   * Returns the text that is written together with {@code amount}, so that readers can check it.
   */
  static String deriveNote(long amount) {
    var random = new SplittableRandom(amount);
    return drawText(random.nextInt(32, 160), random);
  }

  /** Returns whether {@code fields} has the note that belongs to its amount. */
  static boolean hasMatchingNote(JsonNode fields) {
    return deriveNote(fields.path("amount").longValue()).equals(fields.path("note").textValue());
  }
}
