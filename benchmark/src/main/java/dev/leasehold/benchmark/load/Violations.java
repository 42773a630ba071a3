package dev.leasehold.benchmark.load;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts the wrong answers of a run and keeps the first descriptions. Thread-safe. */
public final class Violations {
  private static final int MAX_EXAMPLE_COUNT = 20;
  private static final int MAX_DESCRIPTION_LENGTH = 500;

  private final List<String> examples = new ArrayList<>();
  private long count;

  public synchronized void add(String description) {
    if (count++ < MAX_EXAMPLE_COUNT) {
      examples.add(
          description.substring(0, Math.min(description.length(), MAX_DESCRIPTION_LENGTH)));
    }
  }

  public void checkEqual(String subject, Object expected, @Nullable Object actual) {
    if (!expected.equals(actual)) {
      add(subject + " is " + actual + ", expected " + expected);
    }
  }

  public synchronized long getCount() {
    return count;
  }

  public synchronized List<String> getExamples() {
    return List.copyOf(examples);
  }
}
