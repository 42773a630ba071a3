package dev.leasehold.testkit.chaos;

import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.testkit.history.History;
import dev.leasehold.testkit.history.HistoryEvent;
import dev.leasehold.testkit.history.TestWorld;
import dev.leasehold.testkit.history.Workload;
import java.util.List;

/** Settles the test world and records the final state of every object in a history. */
final class FinalStates {
  private FinalStates() {}

  static History collect(LocalCluster cluster, RecordingClient client, HistoryRecorder recorder)
      throws Exception {
    List<HistoryEvent> events = recorder.copyEvents();
    boolean checksTickSchedule = ((HistoryEvent.Header) events.getFirst()).checksTickSchedule();
    Liveness.runForEach(
        Workload.createTeardownOperations(events),
        stop -> {
          if (checksTickSchedule) {
            Liveness.waitUntil(
                stop.object() + " is back on its tick schedule",
                () -> pollTickSchedule(client, stop.object()));
          }
          client.executeOperation(stop);
        });
    // An idle world may still have timers that are not yet due.
    Thread.sleep(Workload.MAX_TIMER_DELAY_MILLIS + 500);
    cluster.createAdminClient().waitUntilIdle(Liveness.TIMEOUT);
    Liveness.runForEach(
        Workload.listObjectIds(events),
        object ->
            recorder.record(new HistoryEvent.FinalState(object, client.inspectObject(object))));
    return new History(recorder.copyEvents());
  }

  /**
   * Returns whether a counter is on schedule. Otherwise it first sleeps for half of the shortest
   * possible catch-up, because frequent queries of many counters take the CPU time of their ticks.
   */
  private static boolean pollTickSchedule(RecordingClient client, String counterId)
      throws InterruptedException {
    long lateTickCount = client.countLateTicks(counterId);
    Thread.sleep(lateTickCount * TestWorld.getTickIntervalMillis(counterId) / 2);
    return lateTickCount == 0;
  }
}
