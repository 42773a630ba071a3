package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.store.group.StoreServer;
import dev.leasehold.transport.ClusterRouter;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RecreatedClusterTest {
  private static final List<String> STORES = List.of("store-1");
  private static final ShardMap MAP = ShardMap.createUniform(1, true).withCreationId(7);

  private final Scheduler scheduler = new Scheduler();
  private final SimulatedNetwork network =
      new SimulatedNetwork(scheduler, new SplittableRandom(1), Scheduler.MILLISECOND);
  private SimulatedProcess store;

  @Test
  void survivingNodeJoinsOnlyTheClusterThatItKnows() {
    restartStore(MAP);
    ClusterRouter survivor = startRouter("survivor");
    assertThat(survivor.listConnectedAddresses()).isEqualTo(STORES);

    restartStore(MAP.addShard(1));
    assertThat(survivor.listConnectedAddresses()).isEqualTo(STORES);

    restartStore(MAP.withCreationId(8));
    assertThat(survivor.listConnectedAddresses()).isEmpty();
    assertThat(startRouter("restarted").listConnectedAddresses()).isEqualTo(STORES);
  }

  private ClusterRouter startRouter(String name) {
    var router = new ClusterRouter(new SimulatedProcess(name, scheduler, 1), network, STORES);
    router.start();
    scheduler.runFor(Scheduler.SECOND);
    return router;
  }

  private void restartStore(ShardMap map) {
    if (store != null) {
      store.kill();
      network.closeConnections(store);
    }
    store = new SimulatedProcess(STORES.getFirst(), scheduler, 2);
    network.listen(
        STORES.getFirst(), store, new StoreServer(store, "test", map, STORES)::createListener);
    scheduler.runFor(10 * Scheduler.SECOND);
  }
}
