package dev.leasehold.testkit.history;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.testkit.history.HistoryEvent.Deployment;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Hot swap: a command sent after a deployment runs it, unless the object's migration waits for a
 * handler, and each migration runs once, in order.
 */
final class ReleaseChecker {
  /** The test world's methods that start no suspending handler on any object. */
  private static final Set<String> SYNCHRONOUS_METHODS =
      Set.of("start", "stop", "append", "appendThenRefuse", "broadcast", "schedule");

  private ReleaseChecker() {}

  static void check(History history, Consumer<String> violations) {
    List<Deployment> deployments = history.listEvents(Deployment.class);
    for (Call call : history.getCalls()) {
      EffectLog.Entry entry = history.findFirstEntry(call.operation());
      long startMicros = call.findEarliestExecutionMicros().orElse(Long.MIN_VALUE);
      for (Deployment deployment : deployments) {
        if (entry != null
            && startMicros > deployment.timeMicros()
            && entry.revision() < deployment.revision()
            && !mayAwaitMigration(history, call.operation().object(), entry, startMicros)) {
          violations.accept(
              "%s was sent to %s after revision %d was deployed, but ran revision %d"
                  .formatted(
                      entry.token(),
                      call.operation().object(),
                      deployment.revision(),
                      entry.revision()));
        }
      }
    }
    history
        .getDocuments()
        .forEach(
            (object, document) -> {
              JsonNode stateVersions = document.path("state").path("stateVersions");
              for (int index = 1; index < stateVersions.size(); index++) {
                if (stateVersions.path(index).asInt()
                    != stateVersions.path(index - 1).asInt() + 1) {
                  violations.accept(
                      "%s migrated through the state versions %s".formatted(object, stateVersions));
                }
              }
              int previousVersion = 0;
              for (EffectLog.Entry entry : history.getLog(object).getEntries()) {
                int stateVersion = TestWorld.getStateVersion(entry.revision());
                if (stateVersion < previousVersion) {
                  violations.accept(
                      "%s ran %s with stateVersion %d after %d"
                          .formatted(object, entry.token(), stateVersion, previousVersion));
                }
                previousVersion = stateVersion;
              }
            });
  }

  /**
   * Returns whether the object's next release migrates it, and a handler may have been suspended on
   * it when {@code entry} was logged.
   */
  private static boolean mayAwaitMigration(
      History history, String object, EffectLog.Entry entry, long startMicros) {
    EffectLog log = history.getLog(object);
    int nextRevision =
        log.getEntries().stream()
            .skip(entry.index())
            .mapToInt(EffectLog.Entry::revision)
            .filter(revision -> revision > entry.revision())
            .findFirst()
            .orElse(
                history.listEvents(Deployment.class).stream()
                    .mapToInt(Deployment::revision)
                    .max()
                    .orElseThrow());
    if (TestWorld.getStateVersion(entry.revision()) == TestWorld.getStateVersion(nextRevision)) {
      return false;
    }
    Set<String> earlierOperations = new HashSet<>();
    for (EffectLog.Entry earlier : log.getEntries().subList(0, entry.index())) {
      EffectLog.Entry end = log.findEntry(earlier.token() + "/end");
      if (end != null && end.index() > entry.index()) {
        return true;
      }
      earlierOperations.add(earlier.token().split("/", 2)[0]);
    }
    // Queries and refused handlers log no end, but they end before their operation is answered.
    return history.getCalls().stream()
        .filter(
            call ->
                call.listCompletions().stream()
                    .noneMatch(
                        completion ->
                            !completion.isRetryable() && completion.timeMicros() < startMicros))
        .map(Call::operation)
        .filter(operation -> !SYNCHRONOUS_METHODS.contains(operation.method()))
        .anyMatch(
            operation ->
                operation.method().equals("readThrough")
                    ? operation.object().equals(object) && mayPrecede(history, operation, entry)
                    : earlierOperations.contains(operation.token()));
  }

  /**
   * Returns false if {@code operation} was first sent after the call of {@code entry} had
   * succeeded.
   */
  private static boolean mayPrecede(History history, Operation operation, EffectLog.Entry entry) {
    long sentMicros = Long.MAX_VALUE;
    long answeredMicros = Long.MAX_VALUE;
    for (Call call : history.getCalls()) {
      if (call.operation().equals(operation)) {
        sentMicros = call.attempts().getFirst().invocation().timeMicros();
      } else if (call.operation().token().equals(entry.token())) {
        answeredMicros =
            call.listCompletions().stream()
                .filter(completion -> !completion.isRetryable())
                .mapToLong(HistoryEvent.Completion::timeMicros)
                .min()
                .orElse(Long.MAX_VALUE);
      }
    }
    return sentMicros < answeredMicros;
  }
}
