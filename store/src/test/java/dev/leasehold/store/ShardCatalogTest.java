package dev.leasehold.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.control.ShardCatalog;
import dev.leasehold.store.control.ShardHosts;
import dev.leasehold.store.storage.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Store nodes create and delete groups as the catalog says, whatever they have missed. */
class ShardCatalogTest {
  private static final int SHARD_ID = 5;

  @TempDir Path directory;

  @Test
  void createsAndDeletesShardOnRunningNodes() throws Exception {
    try (StoreFixture stores = startNodes("a", "b", "c", "d")) {
      createShard(stores);
      assertThat(appendElement(stores)).isEqualTo(1);
      stores.waitUntil(() -> listDirectories().size() == 3);
      assertThat(stores.nodes.values()).allMatch(StoreNode::isReady);

      changeCatalog(stores, catalog -> catalog.withoutShard(SHARD_ID));

      stores.waitUntil(() -> listDirectories().isEmpty());
      assertThat(stores.nodes.values()).noneMatch(node -> node.getGroupIds().contains(SHARD_ID));
    }
  }

  @Test
  void copiesAddedShardToNodeWithEmptyDisk() throws Exception {
    try (StoreFixture stores = startNodes("a", "b", "c")) {
      String seedName = createShard(stores);
      appendElement(stores);
      stores.stopNodes(seedName);
      DurableFiles.deleteRecursively(directory.resolve(seedName));
      stores.hosts.remove(seedName);

      stores.startNodes(seedName);

      stores.waitUntilReady();
      assertThat(stores.nodes.get(seedName).getGroupIds()).contains(SHARD_ID);
      assertThat(appendElement(stores)).isEqualTo(2);
    }
  }

  @Test
  void discardsReplicaOfEarlierShardWithSameId() throws Exception {
    try (StoreFixture stores = startNodes("a", "b", "c", "d")) {
      String absentName = createShard(stores);
      appendElement(stores);
      appendElement(stores);
      List<Path> earlierDirectories = listDirectories();
      stores.stopNodes(absentName);
      stores.hosts.remove(absentName);
      changeCatalog(stores, catalog -> catalog.withoutShard(SHARD_ID));
      createShard(stores);

      stores.startNodes(absentName);

      stores.waitUntil(() -> Collections.disjoint(listDirectories(), earlierDirectories));
      stores.waitUntilReady();
      assertThat(appendElement(stores)).isEqualTo(1);
    }
  }

  @Test
  void reopensAddedShardOnSoleNode() throws Exception {
    try (StoreFixture stores = startNodes("a")) {
      createShard(stores);
      appendElement(stores);
      stores.stopNodes("a");

      stores.startNodes("a");

      assertThat(appendElement(stores)).isEqualTo(2);
    }
  }

  @Test
  void reportsTooFewRunningNodes() throws Exception {
    try (StoreFixture stores = startNodes("a", "b", "c")) {
      ShardHosts hosts = stores.hosts.get("a");
      assertThat(hosts.findShortage()).isNull();

      stores.stopNodes("c");

      stores.waitUntil(() -> hosts.findShortage() != null);
      assertThat(hosts.findShortage()).contains("needs 3 running store nodes", "down: [c]");
    }
  }

  private StoreFixture startNodes(String... names) throws Exception {
    StoreFixture stores = new StoreFixture(directory, 1, names);
    stores.startNodes(names);
    stores.waitUntilReady();
    return stores;
  }

  /** Takes the control leader's steps, and returns the node that has created the first replica. */
  private static String createShard(StoreFixture stores) throws Exception {
    ShardHosts hosts = getHosts(stores);
    stores.waitUntil(() -> stores.nodes.keySet().containsAll(hosts.placeShard(SHARD_ID)));
    List<String> names = hosts.placeShard(SHARD_ID);
    changeCatalog(stores, catalog -> catalog.withNewShard(SHARD_ID, names));
    stores.waitUntil(() -> stores.findLeaderName(SHARD_ID).isPresent());
    changeCatalog(stores, catalog -> catalog.withCreatedShard(SHARD_ID));
    stores.waitUntil(() -> listCurrentNames(stores).containsAll(names));
    stores.waitUntilReady();
    return names.getFirst();
  }

  private static List<String> listCurrentNames(StoreFixture stores) {
    return stores.nodes.keySet().stream()
        .filter(
            name ->
                stores.nodes.get(name).listReplicas().stream()
                    .anyMatch(replica -> replica.groupId() == SHARD_ID && replica.isCurrent()))
        .toList();
  }

  private static void changeCatalog(StoreFixture stores, UnaryOperator<ShardCatalog> change)
      throws Exception {
    ShardHosts hosts = getHosts(stores);
    hosts.adoptCatalog(change.apply(hosts.getCatalog()));
    stores.waitUntil(hosts::isCatalogSaved);
  }

  private static ShardHosts getHosts(StoreFixture stores) {
    return stores.hosts.values().iterator().next();
  }

  /** Returns the number of elements that the shard has afterwards. */
  private static int appendElement(StoreFixture stores) throws Exception {
    byte[] body = ByteBuffer.allocate(Long.BYTES).putLong(++stores.appendCount).array();
    return ByteBuffer.wrap(stores.router.sendRequest(SHARD_ID, body, StoreFixture.TIMEOUT).get())
        .getInt();
  }

  private List<Path> listDirectories() throws IOException {
    List<Path> replicas = new ArrayList<>();
    for (Path node : DurableFiles.listDirectory(directory)) {
      replicas.addAll(DurableFiles.listDirectory(node.resolve("groups")));
    }
    replicas.removeIf(path -> !path.getFileName().toString().startsWith("shard-" + SHARD_ID));
    return replicas;
  }
}
