package dev.leasehold.benchmark.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.benchmark.workload.ScriptResources;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * Generated objects in groups of ten: a player with gold, three orcs and six items. Half of the
 * items belong to their group's player, and the others mostly to a few players. Keys are in random
 * order.
 *
 * @param stateBytes the approximate length of each state as JSON
 */
public record DataSet(int objectCount, int stateBytes) {
  public static final int GROUP_SIZE = 10;

  private static final int FIRST_ITEM_INDEX = 4;
  private static final int FIRST_SKEWED_ITEM_INDEX = 7;
  private static final int FIXED_STATE_BYTES = 40;
  private static final int TAG_BYTES = 20;
  private static final String FIRST_LINE_SUFFIX = ",\"needsRuntimeFile\":true}";

  /** Writes a world whose types have {@code stateVersion}, which is 1 or 2. */
  static void writeWorld(Path directory, int stateVersion) throws IOException {
    String source = ScriptResources.readScripts(DataSet.class, "record").firstEntry().getValue();
    Path scripts = Files.createDirectories(directory.resolve("scripts"));
    for (String type : List.of("player", "orc", "item")) {
      Files.writeString(
          scripts.resolve(type + ".js"),
          source.replace("STATE_VERSION = 1", "STATE_VERSION = " + stateVersion));
    }
  }

  /** Returns a checksum of the lines of {@code file} that does not depend on their order. */
  static long computeChecksum(Path file) throws IOException {
    try (Stream<String> lines = Files.lines(file)) {
      return lines.parallel().mapToLong(DataSet::hashLine).sum();
    }
  }

  /** Writes the lines as an export formats them. */
  void writeLines(Path file) throws IOException {
    try (BufferedWriter writer = Files.newBufferedWriter(file)) {
      for (int index = 0; index < objectCount; index++) {
        writer.append(formatLine(index)).append('\n');
      }
    }
  }

  long countItems() {
    return (long) countGroups() * (GROUP_SIZE - FIRST_ITEM_INDEX);
  }

  long sumGold() {
    long sum = 0;
    for (int index = 0; index < objectCount; index += GROUP_SIZE) {
      sum += computeGold(index);
    }
    return sum;
  }

  String formatId(int index) {
    int indexInGroup = index % GROUP_SIZE;
    String type =
        indexInGroup == 0 ? "player/" : indexInGroup < FIRST_ITEM_INDEX ? "orc/" : "item/";
    // An odd multiplier permutes the integers.
    return type + Integer.toHexString(index * 0x9E3779B1);
  }

  static int computeLevel(int index) {
    return index % 97;
  }

  private StringBuilder formatLine(int index) {
    SplittableRandom random = new SplittableRandom(index);
    StringBuilder line = new StringBuilder(stateBytes + 128);
    line.append("{\"id\":\"").append(formatId(index));
    line.append("\",\"state\":{\"level\":").append(computeLevel(index));
    line.append(",\"name\":\"").append(Long.toString(random.nextLong(1L << 40), 36));
    line.append("\",\"tags\":[");
    for (int tagIndex = 0; tagIndex < (stateBytes - FIXED_STATE_BYTES) / TAG_BYTES; tagIndex++) {
      line.append(tagIndex == 0 ? "" : ",").append("{\"k\":\"");
      line.append(Integer.toString(random.nextInt(1 << 20), 36));
      line.append("\",\"n\":").append(random.nextInt(1_000)).append('}');
    }
    line.append("]},\"stateVersion\":1");
    int indexInGroup = index % GROUP_SIZE;
    if (indexInGroup == 0) {
      line.append(",\"balances\":{\"gold\":").append(computeGold(index)).append('}');
    } else if (indexInGroup >= FIRST_ITEM_INDEX) {
      int groupIndex =
          indexInGroup < FIRST_SKEWED_ITEM_INDEX
              ? index / GROUP_SIZE
              : (int) (countGroups() * Math.pow(random.nextDouble(), 3));
      line.append(",\"holder\":\"").append(formatId(groupIndex * GROUP_SIZE)).append('"');
    }
    return line.append('}');
  }

  private int countGroups() {
    return objectCount / GROUP_SIZE;
  }

  private static int computeGold(int index) {
    return 1 + index % 1_009;
  }

  private static long hashLine(String line) {
    byte[] bytes = line.replace(FIRST_LINE_SUFFIX, "}").getBytes(UTF_8);
    CRC32 high = new CRC32();
    CRC32C low = new CRC32C();
    high.update(bytes);
    low.update(bytes);
    return high.getValue() << 32 | low.getValue();
  }
}
