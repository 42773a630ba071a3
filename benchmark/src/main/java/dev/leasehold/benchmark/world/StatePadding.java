package dev.leasehold.benchmark.world;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Pads state with a history of text entries. */
final class StatePadding {
  private static final int MAX_TEXT_LENGTH = 280;
  private static final int FIELD_OVERHEAD = ",\"history\":[]".length();
  private static final int ENTRY_OVERHEAD = "{\"day\":1000,\"text\":\"\"},".length();
  private static final String CORPUS = createCorpus();

  private StatePadding() {}

  static void addHistory(ObjectNode state, int byteCount, RandomGenerator random) {
    int remaining = byteCount - FIELD_OVERHEAD;
    ArrayNode history = state.putArray("history");
    while (remaining > ENTRY_OVERHEAD) {
      int length = Math.min(MAX_TEXT_LENGTH, remaining - ENTRY_OVERHEAD);
      history
          .addObject()
          .put("day", random.nextInt(1000, 10_000))
          .put("text", drawText(length, random));
      remaining -= length + ENTRY_OVERHEAD;
    }
  }

  /** Returns lowercase words and spaces, which need no escaping in JSON. */
  static String drawText(int length, RandomGenerator random) {
    int offset = random.nextInt(CORPUS.length() - length);
    return CORPUS.substring(offset, offset + length);
  }

  private static String createCorpus() {
    List<List<String>> sentenceParts =
        List.of(
            List.of(
                "the smith",
                "an orc",
                "a ranger",
                "the miller",
                "a thief",
                "the warden",
                "a pilgrim"),
            List.of(
                "forged",
                "lost",
                "found",
                "sold",
                "buried",
                "repaired",
                "stole",
                "blessed",
                "broke"),
            List.of(
                "a rusty",
                "the silver",
                "an ancient",
                "a heavy",
                "the cursed",
                "a plain",
                "her own"),
            WorldLayout.AUCTION_KINDS,
            List.of("near", "under", "behind", "inside", "north of", "far from"),
            List.of(
                "the mill",
                "the wall",
                "millbrook",
                "the camp",
                "the ford",
                "the old keep",
                "a cave"));
    var random = new SplittableRandom(0);
    var corpus = new StringBuilder();
    while (corpus.length() < 1 << 20) {
      for (List<String> choices : sentenceParts) {
        corpus.append(choices.get(random.nextInt(choices.size()))).append(' ');
      }
    }
    return corpus.toString();
  }
}
