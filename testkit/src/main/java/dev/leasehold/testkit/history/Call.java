package dev.leasehold.testkit.history;

import dev.leasehold.testkit.history.HistoryEvent.Completion;
import dev.leasehold.testkit.history.HistoryEvent.Invocation;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** An operation with all its attempts, in the order of their invocation. */
public record Call(Operation operation, List<Attempt> attempts) {
  /** {@code completion} is null if the client ended first. */
  public record Attempt(Invocation invocation, @Nullable Completion completion) {
    /** Returns false if the client was told that this attempt was not executed. */
    boolean mayHaveExecuted() {
      return completion == null
          || completion.outcome() != Outcome.FAILED
          || completion.code().equals("refused")
          || completion.code().equals("script_error");
    }
  }

  public List<Completion> listCompletions() {
    return attempts.stream().map(Attempt::completion).filter(Objects::nonNull).toList();
  }

  public List<Completion> listSuccesses() {
    return listCompletions().stream()
        .filter(completion -> completion.outcome() == Outcome.OK)
        .toList();
  }

  /** Returns the earliest time at which the operation can have begun to take effect. */
  OptionalLong findEarliestExecutionMicros() {
    return attempts.stream()
        .filter(Attempt::mayHaveExecuted)
        .mapToLong(attempt -> attempt.invocation().timeMicros())
        .min();
  }
}
