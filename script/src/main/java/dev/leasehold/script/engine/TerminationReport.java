package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.StepResult;
import dev.leasehold.script.replay.StepInput;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Describes what a terminated handler leaves unfinished, for its dead letter. */
final class TerminationReport {
  private static final int MAX_LISTED_OPERATION_COUNT = 100;
  private static final int MAX_RESPONSE_BYTES = 64 << 10;

  private TerminationReport() {}

  /**
   * Requires that the handler's last step, if any, is undone.
   *
   * @param input what the handler was to receive, or null
   * @return null if the handler never suspended or is a query, so that it has saved nothing
   */
  static StepResult.@Nullable Termination createTermination(
      Handler handler, Failure cause, @Nullable StepInput input) {
    if (handler.id <= 0 || handler.invocation.kind() == HandlerKind.QUERY) {
      return null;
    }
    StringJoiner lines = new StringJoiner("\n");
    lines.add("The handler was terminated, so no catch or finally ran: " + cause.message());
    List<StepInput> inputs = new ArrayList<>(handler.deferredInputs);
    if (input != null) {
      inputs.addFirst(input);
    }
    inputs.forEach(unprocessed -> addResponse(lines, unprocessed));
    lines.add("Outstanding: " + describeOperations(handler.continuation));
    return new StepResult.Termination(lines.toString(), handler.invocation.arguments());
  }

  private static void addResponse(StringJoiner lines, @Nullable StepInput input) {
    switch (input) {
      case StepInput.Resolve(_, byte[] json) ->
          lines.add(
              "Unprocessed response: "
                  + new String(json, 0, Math.min(json.length, MAX_RESPONSE_BYTES), UTF_8)
                  + (json.length > MAX_RESPONSE_BYTES ? "..." : ""));
      case StepInput.Reject(_, Failure failure) ->
          lines.add("Unprocessed error: " + failure.message());
      case StepInput.Terminate termination -> addResponse(lines, termination.response());
      case null, default -> {}
    }
  }

  private static String describeOperations(@Nullable Continuation continuation) {
    if (continuation == null) {
      return "unknown, because the handler was not replayed";
    }
    int omittedCount = continuation.outstandingCount - MAX_LISTED_OPERATION_COUNT;
    return continuation.outstandingCount == 0
        ? "nothing"
        : continuation.operations.stream()
                .filter(Objects::nonNull)
                .limit(MAX_LISTED_OPERATION_COUNT)
                .map(Continuation.Operation::describe)
                .collect(Collectors.joining(", "))
            + (omittedCount > 0 ? " and " + omittedCount + " more" : "");
  }
}
