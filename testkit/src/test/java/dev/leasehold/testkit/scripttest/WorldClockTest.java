package dev.leasehold.testkit.scripttest;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code advanceTime} must not jump over work that the shard does not know yet. */
class WorldClockTest {
  private static final ReleaseLibrary LIBRARY = new ReleaseLibrary();
  private static final ObjectMapper JSON = new ObjectMapper();

  private final WorldSession session = new WorldSession(LIBRARY);
  private final List<WorldSession.NumberedRequest> unsentRequests = new ArrayList<>();
  private final List<WorldSession.Response> responses = new ArrayList<>();
  private long requestCount;
  private long timeMillis;

  @TempDir Path directory;

  @Test
  void runsSleepsOfCallThatFollowsOtherPendingCalls() throws IOException {
    String world = writeWorld("first", "");
    for (int seed = 1; seed <= 4; seed++) {
      runRequest(new TestRequest.Create(world, seed, false));
      runRequest(createCall("touch"));
      long advanceId = addRequest(new TestRequest.AdvanceTime(60_000, false));
      for (int index = 0; index < 3; index++) {
        runRequest(createCall("touch"));
      }
      addRequest(createCall("sleepTwice"));
      awaitResult(advanceId);

      assertThat(readCount()).as("seed %d", seed).isEqualTo(2);
      runRequest(new TestRequest.Close());
    }
  }

  @Test
  void runsTicksThatADeploymentHasAdded() throws IOException {
    runRequest(new TestRequest.Create(writeWorld("first", ""), 1, false));
    runRequest(createCall("touch"));
    runRequest(new TestRequest.Deploy(writeWorld("second", "tick(ctx) { ctx.state.count++; },")));

    runRequest(new TestRequest.AdvanceTime(120_000, false));

    // Ticks are 2 s apart, and begin within 5 s.
    assertThat(readCount()).isBetween(56, 60);
    runRequest(new TestRequest.Close());
  }

  @Test
  void longAdvanceDoesNotJumpOverTheEndOfAShorterOne() throws IOException {
    String world = writeWorld("first", "");
    for (long durationMillis : new long[] {1_000, 11_000, 30_000, 600_000}) {
      runRequest(new TestRequest.Create(world, 1, false));
      long startMillis = timeMillis;
      long longAdvanceId = addRequest(new TestRequest.AdvanceTime(86_400_000, false));

      runRequest(new TestRequest.AdvanceTime(durationMillis, false));

      assertThat(timeMillis - startMillis).isBetween(durationMillis, durationMillis + 100);
      awaitResult(longAdvanceId);
      assertThat(timeMillis - startMillis).isBetween(86_400_000L, 86_400_100L);
      runRequest(new TestRequest.Close());
    }
  }

  private String writeWorld(String name, String members) throws IOException {
    Path scripts = Files.createDirectories(directory.resolve(name).resolve("scripts"));
    Files.writeString(
        scripts.resolve("box.js"),
        """
      import { defineObject } from "leasehold";
      export default defineObject({
        init: () => ({ count: 0 }),
        methods: {
          touch() {},
          async sleepTwice(ctx) {
            for (; ctx.state.count < 2; ctx.state.count++) await ctx.sleep(20_000);
          },
        },
        %s
      });
      """
            .formatted(members));
    return directory.resolve(name).toString();
  }

  private static TestRequest createCall(String method) {
    return new TestRequest.Invoke("box/1", method, "{}", null, "service", false, 10_000_000);
  }

  private int readCount() throws IOException {
    Object result = runRequest(new TestRequest.Inspect("box/1")).result();
    JsonNode description = JSON.readTree(JSON.writeValueAsString(requireNonNull(result)));
    return description.at("/state/count").asInt();
  }

  private WorldSession.Response runRequest(TestRequest request) {
    return awaitResult(addRequest(request));
  }

  private long addRequest(TestRequest request) {
    unsentRequests.add(new WorldSession.NumberedRequest(++requestCount, request));
    return requestCount;
  }

  private WorldSession.Response awaitResult(long requestId) {
    while (true) {
      for (WorldSession.Response response : responses) {
        if (response.id() == requestId) {
          assertThat(response.problem()).isNull();
          return response;
        }
      }
      var step = session.runStep(List.copyOf(unsentRequests));
      responses.addAll(step.responses());
      timeMillis = step.timeMillis();
      unsentRequests.clear();
    }
  }
}
