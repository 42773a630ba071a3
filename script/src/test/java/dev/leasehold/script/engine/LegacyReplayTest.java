package dev.leasehold.script.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.StepResult;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;

/** A handler that version 0.1.0 suspended finishes as it would have on that version. */
class LegacyReplayTest {
  private static final LoadedRelease RELEASE =
      TestObject.compile(TestObject.readResource("legacy-handlers.js"));

  /** Each line has a method, its log's sections in base64, its result and the final state. */
  static Stream<String[]> listCases() {
    return TestObject.readResource("legacy-handlers.txt").lines().map(line -> line.split("\t"));
  }

  @ParameterizedTest(name = "{0}")
  @org.junit.jupiter.params.provider.MethodSource("listCases")
  void finishesHandler(
      String method, String sections, String expectedResult, String expectedState) {
    TestObject object = new TestObject(RELEASE, ReloadMode.FROM_DELTAS);
    object.host.releases.put(1, RELEASE);
    object.sections.clear();
    Stream.of(sections.split(" ")).map(Base64.getDecoder()::decode).forEach(object.sections::add);
    object.reload();
    assertThat(object.instance.listHandlers().getFirst().invocation().name()).isEqualTo(method);
    StepResult step =
        CompletableFuture.supplyAsync(
                () -> object.saveStep(object.instance.resolve(1, 1, new byte[0], object.host)),
                GraalEngine::startLoaderThread)
            .join();
    assertThat(step.finished()).isTrue();
    assertThat(step.hasReply() ? TestObject.getResult(step) : "replied earlier")
        .isEqualTo(expectedResult);
    assertThat(object.getState()).isEqualTo(expectedState);
  }

  /** Version 0.2.0 has saved the whole failed turn of {@code failOneBranch}, with its mint. */
  @Test
  void replaysFailedTurnThatVersion020Saved() {
    LoadedRelease release = TestObject.compile(TestObject.readResource("failed-turns.js"));
    TestObject object = new TestObject(release, ReloadMode.FROM_DELTAS);
    object.loadLog(
        "EAASAQMHAgABDmVudHJpZXMIAwAAAQEGAQECDWZhaWxPbmVCcmFuY2gCe30AAAEqAwEAAICmpR8AAAMBAQACe30BAOgHmYOIBgEQAwIAAQEABg5maW5hbGx5AA==");
    object.saveStep(object.instance.resolve(1, 1, new byte[0], object.host));
    assertThat(object.getState()).isEqualTo("{'entries':['finally','sibling']}");
  }
}
