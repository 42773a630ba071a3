package dev.leasehold.object.bulk;

import dev.leasehold.object.schedule.ObjectTimer;
import dev.leasehold.script.state.InvalidValueException;
import dev.leasehold.script.state.JsonReader;
import org.jspecify.annotations.Nullable;

/** Parses a timer's arguments as its handler will, and discards the values. */
final class TimerArguments extends JsonReader {
  private TimerArguments(byte[] json) {
    super(json);
  }

  /** Throws an {@link IllegalArgumentException} that names {@code timer} and the cause. */
  static void checkArguments(ObjectTimer timer) {
    try {
      new TimerArguments(timer.arguments()).readDocument();
    } catch (IllegalArgumentException | InvalidValueException error) {
      throw new IllegalArgumentException(
          "args of timer '" + timer.name() + "': " + error.getMessage(), error);
    }
  }

  @Override
  protected Object readObject() {
    for (String key = readFirstKey(); key != null; key = readNextKey()) {
      readEntry(key, 0);
    }
    return this;
  }

  @Override
  protected Object createArray(Object[] elements) {
    return this;
  }

  @Override
  protected Object createString(@Nullable String text) {
    return this;
  }
}
