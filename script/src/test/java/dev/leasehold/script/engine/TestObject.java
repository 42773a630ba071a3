package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.HeapGuard;
import dev.leasehold.script.Invocation;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.PlanResult;
import dev.leasehold.script.ScriptEngine;
import dev.leasehold.script.ScriptInstance;
import dev.leasehold.script.StepResult;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One object of the type {@code test}, with its host and its log. */
final class TestObject {
  private static final ScriptEngine ENGINE = ScriptEngine.createDeterministic();
  private static final String OBJECT_ID = "test/1";
  private static int releaseCount;

  final TestHost host = new TestHost();
  final List<byte[]> sections = new ArrayList<>();
  ScriptInstance instance = ScriptInstance.createEmpty(OBJECT_ID);
  final List<Failure> unhandledFailures = new ArrayList<>();
  final List<String> terminationReports = new ArrayList<>();
  int lastDeltaBytes;
  private final ReloadMode mode;
  private LoadedRelease release;

  /** The index in {@link #sections} of an unfinished snapshot's first chunk, or -1. */
  private int snapshotStart = -1;

  TestObject(LoadedRelease release, ReloadMode mode) {
    this.mode = mode;
    switchRelease(release);
    getResult(start(HandlerKind.INIT, "init", "{}"));
  }

  /** Loads {@code source} as {@code scripts/test.js}, with the API imported on its first line. */
  static LoadedRelease compile(String source) {
    return compile(ENGINE, source);
  }

  static LoadedRelease compile(ScriptEngine engine, String source) {
    String imports =
        source.contains("from \"leasehold\"")
            ? ""
            : "import { defineObject, refuse, SortedMap, ByteArray } from 'leasehold';";
    return engine.loadRelease(
        new Release(
            ++releaseCount,
            Map.of("scripts/test.js", imports + source),
            new ReleaseManifest(List.of())));
  }

  static String readResource(String name) {
    try (InputStream input = TestObject.class.getResourceAsStream(name)) {
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  static String getResult(StepResult result) {
    assertThat(result.failure()).isNull();
    return new String(result.result(), UTF_8).replace('"', '\'');
  }

  void switchRelease(LoadedRelease newRelease) {
    release = newRelease;
    host.releases.put(release.getRelease().number(), release);
  }

  StepResult start(HandlerKind kind, String name, String arguments) {
    byte[] json = arguments.replace('\'', '"').getBytes(UTF_8);
    return saveStep(
        instance.start(release, new Invocation(kind, name, json, "player/1", "call-1"), host));
  }

  StepResult start(String method) {
    return start(HandlerKind.METHOD, method, "{}");
  }

  /**
   * Runs a handler to its end, completing its operations in order, and returns the step that
   * replied.
   */
  StepResult run(HandlerKind kind, String name, String arguments) {
    int earlierCount = host.operations.size();
    StepResult reply = start(kind, name, arguments);
    while (host.operations.size() > earlierCount) {
      StepResult next = completeOperation(earlierCount);
      reply = reply.hasReply() ? reply : next;
    }
    return reply;
  }

  /** Runs a method and returns its result, with single quotes. */
  String call(String method) {
    return getResult(run(HandlerKind.METHOD, method, "{}"));
  }

  /** Runs a method that must fail, and returns the message. */
  String callExpectingFailure(String method) {
    Failure failure = run(HandlerKind.METHOD, method, "{}").failure();
    assertThat(failure).as(method).isNotNull();
    return failure.message();
  }

  /** Answers a call with its own arguments, or decides an exchange. */
  StepResult completeOperation(int queueIndex) {
    TestHost.Operation operation = host.operations.remove(queueIndex);
    byte[] result = operation.arguments();
    if (result == null) {
      PlanResult plan = saveStep(instance.runPlan(operation.handlerId(), operation.index(), host));
      Failure failure =
          plan.failure() != null
              ? plan.failure()
              : saveStep(
                  instance
                      .runCommit(operation.handlerId(), operation.index(), new byte[0], host)
                      .failure());
      if (failure != null) {
        return finishStep(instance.reject(operation.handlerId(), operation.index(), failure, host));
      }
      host.effects.add("exchange " + plan.legs());
      result = "{\"exchangeId\":\"x\"}".getBytes(UTF_8);
    }
    return finishStep(instance.resolve(operation.handlerId(), operation.index(), result, host));
  }

  StepResult rejectOperation(int queueIndex, Failure failure) {
    TestHost.Operation operation = host.operations.remove(queueIndex);
    return finishStep(instance.reject(operation.handlerId(), operation.index(), failure, host));
  }

  StepResult terminateHandler(long handlerId) {
    return saveStep(instance.terminateHandler(handlerId, Failure.createScriptError("Terminated")));
  }

  /** Replaces the log with {@code encodedSections}, which are in base64 and separated by spaces. */
  void loadLog(String encodedSections) {
    host.releases.put(1, release);
    sections.clear();
    Stream.of(encodedSections.split(" ")).map(Base64.getDecoder()::decode).forEach(sections::add);
    reload();
  }

  /** Returns the state as JSON, with single quotes. */
  String getState() {
    return new String(instance.getStateJson(), UTF_8).replace('"', '\'');
  }

  /** Saves a step and, as a worker does, runs the steps that it has deferred. */
  StepResult finishStep(StepResult firstResult) {
    StepResult result = saveStep(firstResult);
    for (int count = 0; instance.findDeferredHandler() != 0; count++) {
      assertThat(count).as("deferred steps of one input").isLessThan(120);
      reload();
      result = saveStep(instance.runDeferredStep(instance.findDeferredHandler(), host));
    }
    return result;
  }

  <T> T saveStep(T result) {
    if (result instanceof StepResult step && step.unhandledFailure() != null) {
      unhandledFailures.add(step.unhandledFailure());
    }
    if (result instanceof StepResult step && step.termination() != null) {
      terminationReports.add(step.termination().report());
    }
    lastDeltaBytes = 0;
    if (instance.hasDelta()) {
      ByteWriter delta = new ByteWriter();
      instance.writeDelta(delta);
      sections.add(delta.toByteArray());
      lastDeltaBytes = delta.size();
    }
    if (mode == ReloadMode.FROM_SNAPSHOTS) {
      continueSnapshot(Integer.MAX_VALUE);
    }
    if (mode != ReloadMode.NEVER) {
      reload();
    }
    return result;
  }

  /**
   * Writes one chunk, beginning a snapshot if necessary. Returns whether that completed the
   * snapshot.
   */
  boolean continueSnapshot(int maxBytes) {
    if (snapshotStart < 0) {
      snapshotStart = sections.size();
      instance.beginSnapshot();
    } else if (instance.isSnapshotBlocked()) {
      return false;
    }
    ByteWriter chunk = new ByteWriter();
    boolean isComplete = instance.writeSnapshotChunk(chunk, maxBytes);
    sections.add(chunk.toByteArray());
    if (isComplete) {
      sections.subList(0, snapshotStart).clear();
      snapshotStart = -1;
    }
    return isComplete;
  }

  void reload() {
    instance =
        mode == ReloadMode.FROM_PARTS ? loadInParts() : ScriptInstance.load(OBJECT_ID, sections);
    snapshotStart = -1;
  }

  /** Each of the last three deltas arrives after the earlier sections were decoded and replayed. */
  private ScriptInstance loadInParts() {
    int tailIndex = sections.size();
    while (tailIndex > Math.max(1, sections.size() - 3)
        && sections.get(tailIndex - 1)[0] == SavedLog.DELTA) {
      tailIndex--;
    }
    ScriptInstance copy = ScriptInstance.createEmpty(OBJECT_ID);
    copy.appendSections(sections.subList(0, tailIndex), HeapGuard.NONE);
    for (byte[] section : sections.subList(tailIndex, sections.size())) {
      copy.decodeState();
      while (copy.needsReplay()) {
        copy.continueReplay(host::getRelease, 0);
      }
      copy.appendSections(List.of(section), HeapGuard.NONE);
    }
    copy.endLoad();
    return copy;
  }
}
