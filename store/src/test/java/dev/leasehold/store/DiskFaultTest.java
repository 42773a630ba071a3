package dev.leasehold.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.log.SegmentFault;
import dev.leasehold.store.peer.ReplicaStatus;
import dev.leasehold.store.shard.leader.ShardContext;
import dev.leasehold.store.storage.DurableFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Faults of the disk under a running leader, which is node a. */
@EnabledOnOs(OS.LINUX)
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DiskFaultTest {
  @TempDir Path directory;
  private StoreFixture cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new StoreFixture(directory, 1, "a", "b", "c");
    cluster.checkpointLogBytes = 1 << 30;
    cluster.startNodes("a", "b", "c");
    cluster.appendElements(1);
    cluster.waitUntilReady();
    cluster.waitUntil(this::tryMakeALeader);
  }

  /** A stall of the machine can cause an election. Node a is the first choice in the next one. */
  private boolean tryMakeALeader() throws Exception {
    String leaderName = cluster.findLeaderName(0).orElse(null);
    if (leaderName != null && !leaderName.equals("a")) {
      cluster.stopNodes(leaderName);
      cluster.appendElements(1);
      cluster.startNodes(leaderName);
      cluster.waitUntilReady();
    }
    return "a".equals(leaderName);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  private ReplicaStatus getShardStatus(String name) {
    return cluster.nodes.get(name).listReplicas().getFirst();
  }

  @Test
  void leaderWithStalledDiskKeepsCommittingAndHandsOver() throws Exception {
    Path logDirectory = directory.resolve("a/groups/shard-0/log");
    cluster.waitUntil(() -> SegmentFault.findPreparedSegment(logDirectory).isPresent());
    SegmentFault fault =
        new SegmentFault(SegmentFault.findPreparedSegment(logDirectory).orElseThrow(), directory);
    try {
      byte[] element = new byte[SegmentFault.SEGMENT_FILLING_BYTES];
      new Random(1).nextBytes(element);
      cluster.router.sendRequest(0, element, StoreFixture.TIMEOUT).get();
      cluster.appendCount++;
      cluster.appendElements(3);

      cluster.waitUntil(() -> getShardStatus("b").isLeader() || getShardStatus("c").isLeader());
      cluster.appendElements(3);
      assertThat(getShardStatus("a").lastIndex())
          .isLessThanOrEqualTo(getShardStatus("b").lastIndex() - 7);
    } finally {
      fault.resumeWrites();
    }

    cluster.waitUntil(() -> getShardStatus("a").lastIndex() == getShardStatus("b").lastIndex());
    cluster.stopNodes(getShardStatus("b").isLeader() ? "c" : "b");
    cluster.appendElements(1);
  }

  @Test
  void leaderWithLittleFreeSpaceTruncatesLogThatStoppedFollowerNeeds() throws Exception {
    cluster.stopNodes("c");
    cluster.setFreeBytes("a", 3 << 20);
    Path snapshots = directory.resolve("a/groups/shard-0/snapshots");
    Set<String> snapshotNames = new HashSet<>();
    Random random = new Random(1);

    // With enough space, the timeout has room for at most two snapshots after the initial one.
    cluster.waitUntil(
        () -> {
          byte[] element = new byte[256 << 10];
          random.nextBytes(element);
          cluster.router.sendRequest(0, element, StoreFixture.TIMEOUT).get();
          cluster.appendCount++;
          DurableFiles.listDirectory(snapshots).stream()
              .map(path -> path.getFileName().toString())
              .filter(name -> name.startsWith("snapshot_"))
              .forEach(snapshotNames::add);
          return snapshotNames.size() > 3;
        });

    cluster.startNodes("c");
    cluster.waitUntilReady();
    cluster.stopNodes("b");
    cluster.appendElements(1);
  }

  @Test
  void leaderLimitsItsShardToTheFreeSpaceOfAMajority() throws Exception {
    cluster.setFreeBytes("a", 1L << 50);
    cluster.setFreeBytes("b", 20_000_000);
    cluster.setFreeBytes("c", 10_000_000);
    ShardContext leader = cluster.contexts.get("a/0");
    cluster.waitUntil(() -> leader.freeDiskBytes().getAsLong() == 20_000_000);
    assertThat(leader.isDiskSpaceLow().getAsBoolean()).isTrue();
  }

  @Test
  void leaderNoticesThatSnapshotItSendsIsDamaged() throws Exception {
    cluster.stopNodes("c");
    DurableFiles.deleteRecursively(directory.resolve("c/groups/shard-0"));
    // The leader's working database has its own copy of this file, and stays intact.
    Files.writeString(
        directory.resolve("a/groups/shard-0/snapshots/snapshot_1/CURRENT"), "damaged");

    cluster.startNodes("c");
    cluster.waitUntil(() -> Files.exists(directory.resolve("a/corrupt")));
    cluster.appendElements(1);
  }
}
