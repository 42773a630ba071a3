package dev.leasehold.store.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.shard.Message;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.group.OutputBudget;
import dev.leasehold.store.shard.state.Registration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RebalancerTest {
  private final Map<Integer, Message> messagesByLoad = new TreeMap<>();

  @Test
  void movesObjectsOnlyFromExecutorFarAboveTheMeanLoad() {
    List<WorkerSession> sessions = balanceLoads(400, 400, 400, 400, 700, 900);

    assertThat(messagesByLoad).containsExactly(Map.entry(900, new WorkerMessage.Shed(10)));
    assertThat(sessions)
        .filteredOn(session -> session.isBusy)
        .extracting(session -> session.loadPermille)
        .containsExactly(700, 900);
  }

  @Test
  void movesNothingUnderLowOrEvenLoad() {
    balanceLoads(10, 10, 390);
    balanceLoads(950, 1000, 1000);

    assertThat(messagesByLoad).isEmpty();
  }

  private List<WorkerSession> balanceLoads(int... loadsPermille) {
    List<WorkerSession> sessions = new ArrayList<>();
    for (int load : loadsPermille) {
      var registration = new Registration(new Registration.Row(sessions.size(), "worker", 0));
      var session =
          new WorkerSession(
              1,
              new ClientLink(
                  message -> messagesByLoad.put(load, message),
                  new OutboundQueue(new InlineLoop(), new OutputBudget(0), OutboundQueue::flush)),
              registration);
      session.loadPermille = load;
      session.acquiringCount = 100;
      sessions.add(session);
    }
    Rebalancer.balanceLoads(sessions);
    return sessions;
  }
}
