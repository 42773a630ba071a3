package dev.leasehold.benchmark.measure;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Reads Linux's statistics under /proc. One that does not exist counts as 0. */
final class ProcFiles {
  /** Positions in the first line of /proc/stat, after its label. */
  static final int IDLE_FIELD_INDEX = 3;

  static final int STEAL_FIELD_INDEX = 7;

  private static final double CLOCK_TICKS_PER_SECOND = 100;

  /** Positions in a thread's stat file, after its name. */
  private static final int USER_TIME_FIELD_INDEX = 11;

  private static final int SYSTEM_TIME_FIELD_INDEX = 12;

  record ThreadTime(String name, double cpuSeconds) {}

  private ProcFiles() {}

  /** Returns the number at {@code index} among those that follow {@code label} in its line. */
  static double readField(String file, String label, int index) {
    return readText(Path.of("/proc", file))
        .lines()
        .map(String::strip)
        .filter(line -> line.startsWith(label))
        .mapToDouble(line -> parseField(line.substring(label.length()), index))
        .findFirst()
        .orElse(0);
  }

  /** Returns the time that all of the machine's processors have spent in one state. */
  static double readMachineSeconds(int fieldIndex) {
    return readField("stat", "cpu ", fieldIndex) / CLOCK_TICKS_PER_SECOND;
  }

  /** Returns the threads of a process by ID. The kernel keeps 15 characters of each name. */
  static Map<String, ThreadTime> readThreadTimes(long pid) {
    Map<String, ThreadTime> times = new HashMap<>();
    Path directory = Path.of("/proc", pid + "/task");
    for (String id : Objects.requireNonNullElse(directory.toFile().list(), new String[0])) {
      String text = readText(directory.resolve(id).resolve("stat"));
      int nameEnd = text.lastIndexOf(')');
      if (nameEnd > 0) {
        String fields = text.substring(nameEnd + 1);
        double tickCount =
            parseField(fields, USER_TIME_FIELD_INDEX) + parseField(fields, SYSTEM_TIME_FIELD_INDEX);
        times.put(
            id,
            new ThreadTime(
                text.substring(text.indexOf('(') + 1, nameEnd),
                tickCount / CLOCK_TICKS_PER_SECOND));
      }
    }
    return times;
  }

  private static double parseField(String fields, int index) {
    return Double.parseDouble(fields.strip().split("\\s+", -1)[index]);
  }

  private static String readText(Path file) {
    try {
      return Files.readString(file, StandardCharsets.ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }
}
