package dev.leasehold.testkit.history;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.testkit.history.HistoryEvent.Deployment;
import java.util.List;
import java.util.function.Consumer;

/** Hot swap: a command sent after a deployment runs it, and each migration runs once, in order. */
final class ReleaseChecker {
  private ReleaseChecker() {}

  static void check(History history, Consumer<String> violations) {
    List<Deployment> deployments = history.listEvents(Deployment.class);
    for (Call call : history.getCalls()) {
      EffectLog.Entry entry = history.findFirstEntry(call.operation());
      long startMicros = call.findEarliestExecutionMicros().orElse(Long.MIN_VALUE);
      for (Deployment deployment : deployments) {
        if (entry != null
            && startMicros > deployment.timeMicros()
            && entry.revision() < deployment.revision()) {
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
}
