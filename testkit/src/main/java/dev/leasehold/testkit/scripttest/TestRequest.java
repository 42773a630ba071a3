package dev.leasehold.testkit.scripttest;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One operation of {@code @leasehold/client/testing}, whose {@code index.d.ts} documents the
 * fields. That module supplies the defaults.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(TestRequest.Create.class),
  @JsonSubTypes.Type(TestRequest.Close.class),
  @JsonSubTypes.Type(TestRequest.Invoke.class),
  @JsonSubTypes.Type(TestRequest.SendSignal.class),
  @JsonSubTypes.Type(TestRequest.Inspect.class),
  @JsonSubTypes.Type(TestRequest.ImportObjects.class),
  @JsonSubTypes.Type(TestRequest.ListEvents.class),
  @JsonSubTypes.Type(TestRequest.StartWatch.class),
  @JsonSubTypes.Type(TestRequest.CloseWatch.class),
  @JsonSubTypes.Type(TestRequest.AdvanceTime.class),
  @JsonSubTypes.Type(TestRequest.WaitUntilIdle.class),
  @JsonSubTypes.Type(TestRequest.Deploy.class)
})
sealed interface TestRequest {
  record Create(String directory, long seed, boolean failoverAtEveryAwait) implements TestRequest {}

  record Close() implements TestRequest {}

  record Invoke(
      String objectId,
      String method,
      String argumentsJson,
      @Nullable String callId,
      String caller,
      boolean isPlayer,
      int timeoutMs)
      implements TestRequest {}

  record SendSignal(
      String objectId, String name, String argumentsJson, String caller, boolean isPlayer)
      implements TestRequest {}

  record Inspect(String objectId) implements TestRequest {}

  record ImportObjects(List<String> lines) implements TestRequest {}

  record ListEvents(String objectId, long after) implements TestRequest {}

  record StartWatch(
      long watchId,
      String objectId,
      String view,
      String argumentsJson,
      String caller,
      boolean isPlayer)
      implements TestRequest {}

  record CloseWatch(long watchId) implements TestRequest {}

  record AdvanceTime(long durationMs, boolean skipTicks) implements TestRequest {}

  record WaitUntilIdle(long timeoutMs) implements TestRequest {}

  record Deploy(String directory) implements TestRequest {}
}
