package dev.leasehold.testkit.scripttest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.util.RawValue;
import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.control.ScriptLogEntry;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.script.InvalidReleaseException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Runs one world in lockstep with its test. A step starts the requests that the test has made since
 * the previous one, and lets virtual time pass only until one open request has ended. So requests
 * can overlap, and the speed of neither process affects the result.
 */
final class WorldSession {
  record NumberedRequest(long id, TestRequest request) {}

  record Problem(
      String code,
      String detail,
      @Nullable String reason,
      @Nullable RawValue details,
      boolean retrySafe) {}

  record Response(long id, @Nullable Object result, @Nullable Problem problem) {}

  record StepOutput(
      long timeMillis,
      List<Response> responses,
      List<ScriptLogEntry> logs,
      List<UncaughtErrors.UncaughtError> errors,
      List<TestWatches.Message> watchMessages) {}

  private final ReleaseLibrary library;
  private final List<Response> responses = new ArrayList<>();
  private @Nullable HostedWorld world;

  WorldSession(ReleaseLibrary library) {
    this.library = library;
  }

  boolean hasWorld() {
    return world != null;
  }

  /** {@code requests} may be empty only if an earlier one is still open. */
  StepOutput runStep(List<NumberedRequest> requests) {
    responses.clear();
    for (NumberedRequest numbered : requests) {
      startRequest(numbered.request())
          .whenComplete(
              (result, error) ->
                  responses.add(
                      new Response(
                          numbered.id(), result, error == null ? null : toProblem(error))));
    }
    HostedWorld current = world;
    if (current == null) {
      return new StepOutput(0, responses, List.of(), List.of(), List.of());
    }
    current.getClock().runUntil(() -> !responses.isEmpty());
    List<UncaughtErrors.UncaughtError> errors = current.collectUncaughtErrors();
    if (requests.stream().anyMatch(numbered -> numbered.request() instanceof TestRequest.Close)) {
      current.close();
      world = null;
    }
    return new StepOutput(
        current.getClock().getTimeMillis(),
        responses,
        current.takeLogEntries(),
        errors,
        current.takeWatchMessages());
  }

  private CompletableFuture<?> startRequest(TestRequest request) {
    try {
      if (request instanceof TestRequest.Create options) {
        world = new HostedWorld(library, options);
      }
      return requireNonNull(world).startRequest(request);
    } catch (IOException | InvalidReleaseException | ApiException error) {
      return CompletableFuture.failedFuture(error);
    }
  }

  static Problem toProblem(Throwable error) {
    Throwable cause =
        error instanceof CompletionException ? requireNonNull(error.getCause()) : error;
    ObjectReply.Failure failure =
        cause instanceof ApiException apiError
            ? apiError.getFailure()
            : new ObjectReply.Failure(
                ErrorCode.INVALID_REQUEST, String.valueOf(cause.getMessage()));
    return new Problem(
        failure.code().getWireName(),
        failure.message(),
        failure.reason(),
        failure.details() == null ? null : new RawValue(new String(failure.details(), UTF_8)),
        failure.isRetrySafe());
  }
}
