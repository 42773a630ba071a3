package dev.leasehold.benchmark.load;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Counts the wrong answers of a run. It keeps a few examples of each kind, so that a frequent kind
 * does not displace a rare one. Thread-safe.
 */
public final class Violations {
  /** Receives the whole text of every violation when it is found. */
  public interface Listener {
    void onViolation(String description, boolean isExample);
  }

  private static final int MAX_EXAMPLE_COUNT = 200;
  private static final int MAX_EXAMPLES_PER_KIND = 3;
  private static final int MAX_EXAMPLE_LENGTH = 1000;

  /** Descriptions are of one kind if this many characters, apart from digits, begin them alike. */
  private static final int KIND_LENGTH = 16;

  private static final Pattern DIGITS = Pattern.compile("\\d+");

  private final Listener listener;
  private final Map<String, Integer> countsByKind = new HashMap<>();
  private final List<String> examples = new ArrayList<>();
  private long count;

  public Violations() {
    this((_, _) -> {});
  }

  public Violations(Listener listener) {
    this.listener = listener;
  }

  public synchronized void add(String description) {
    count++;
    String kind = abbreviateText(DIGITS.matcher(description).replaceAll(""), KIND_LENGTH);
    boolean isExample =
        examples.size() < MAX_EXAMPLE_COUNT
            && countsByKind.merge(kind, 1, Integer::sum) <= MAX_EXAMPLES_PER_KIND;
    if (isExample) {
      examples.add(abbreviateText(description, MAX_EXAMPLE_LENGTH));
    }
    listener.onViolation(description, isExample);
  }

  public void checkEqual(String subject, Object expected, @Nullable Object actual) {
    if (!expected.equals(actual)) {
      add(subject + " is " + actual + ", expected " + expected);
    }
  }

  public void checkInRange(String subject, long min, long max, long actual) {
    if (actual < min || actual > max) {
      add(subject + " is " + actual + ", expected " + min + (min == max ? "" : " to " + max));
    }
  }

  public synchronized long getCount() {
    return count;
  }

  public synchronized List<String> getExamples() {
    return List.copyOf(examples);
  }

  public static String abbreviateText(String text, int maxLength) {
    return text.length() <= maxLength ? text : text.substring(0, maxLength) + "...";
  }
}
