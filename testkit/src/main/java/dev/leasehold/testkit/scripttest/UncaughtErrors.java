package dev.leasehold.testkit.scripttest;

import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.control.ScriptLogEntry;
import dev.leasehold.protocol.object.DeadLetterContent;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.protocol.release.VolatileManifest;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.testkit.simulation.SimulatedCluster;
import dev.leasehold.testkit.simulation.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the failures that no caller receives: dead letters, and errors of the functions that the
 * runtime starts and keeps no dead letter for. It also finds those that keep a change.
 */
final class UncaughtErrors {
  /** Above the simulated time from a turn to its commit. */
  private static final Duration COMMIT_DELAY = Duration.ofMillis(10);

  private static final Set<String> FUNCTIONS_WITHOUT_CALLER =
      Set.of(
          "tick", "migrations", "reverseMigrations", VolatileManifest.INIT, VolatileManifest.FRAME);

  record UncaughtError(String objectId, String method, String message) {}

  private record LetterKey(String objectId, long version) {}

  private final SimulatedCluster cluster;
  private final SimulatedWorld releases;
  private final Set<LetterKey> reportedLetters = new HashSet<>();

  UncaughtErrors(SimulatedCluster cluster, SimulatedWorld releases) {
    this.releases = releases;
    this.cluster = cluster;
  }

  /**
   * Returns the new dead letters, and the errors in the script log, which the caller must then
   * clear. Virtual time passes only if there is a new dead letter.
   */
  List<UncaughtError> collectErrors() {
    List<UncaughtError> errors = new ArrayList<>();
    if (cluster.readWorkerCounter("leasehold.dead.letters") > reportedLetters.size()) {
      cluster.runFor(COMMIT_DELAY);
      addNewLetters(errors);
    }
    cluster.getScriptLog().stream()
        .filter(
            entry ->
                (entry.level().equals(ScriptLogEntry.SCRIPT_ERROR)
                        && (FUNCTIONS_WITHOUT_CALLER.contains(entry.method()) || isSignal(entry)))
                    || entry.message().startsWith(ScriptLogEntry.KEPT_CHANGES_PREFIX))
        .map(entry -> new UncaughtError(entry.objectId(), entry.method(), entry.message()))
        .forEach(errors::add);
    return errors;
  }

  private boolean isSignal(ScriptLogEntry entry) {
    TypeManifest type =
        releases
            .getRelease(entry.release())
            .manifest()
            .findType(ObjectIds.getType(entry.objectId()));
    return type != null && type.listSignals().contains(entry.method());
  }

  private void addNewLetters(List<UncaughtError> errors) {
    List<ShardResponse.DeadLetter> page = readPage(new LetterKey("", 0));
    while (!page.isEmpty()) {
      for (ShardResponse.DeadLetter letter : page) {
        if (reportedLetters.add(new LetterKey(letter.objectId(), letter.version()))) {
          DeadLetterContent content = DeadLetterContent.CODEC.decode(letter.payload());
          errors.add(
              new UncaughtError(letter.objectId(), content.method(), content.failure().message()));
        }
      }
      page = readPage(new LetterKey(page.getLast().objectId(), page.getLast().version()));
    }
  }

  private List<ShardResponse.DeadLetter> readPage(LetterKey after) {
    var request =
        new ShardRequest.ListDeadLetters(after.objectId(), after.version(), Integer.MAX_VALUE);
    return ((ShardResponse.DeadLetterPage) cluster.sendRequest(0, request)).deadLetters();
  }
}
