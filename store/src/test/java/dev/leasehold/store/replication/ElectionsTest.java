package dev.leasehold.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.util.timer.RaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.Timer;
import dev.leasehold.store.node.NodeResources;
import dev.leasehold.store.peer.PeerTransport;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ElectionsTest {
  private static final int CHECKS_PER_TIMEOUT = 1_300;

  /** A step of an election can block for good on a failed disk. */
  @ParameterizedTest
  @EnumSource(names = {"STATE_FOLLOWER", "STATE_CANDIDATE"})
  void runsTimeoutsWhileThoseOfOtherGroupsAreBlocked(State state) throws InterruptedException {
    int groupCount = Runtime.getRuntime().availableProcessors() + 1;
    CountDownLatch allStarted = new CountDownLatch(groupCount);
    CountDownLatch allOverlapped = new CountDownLatch(groupCount);
    NodeImpl node =
        new NodeImpl() {
          @Override
          public State getNodeState() {
            return state;
          }
        };
    RaftTimerFactory factory = JRaftUtils.raftTimerFactory();
    try (NodeResources resources = new NodeResources(1, _ -> {})) {
      var context =
          new ReplicaContext(
              "store-1",
              new PeerTransport(null, null, null),
              null,
              resources.getBlockingExecutor(),
              () -> 0,
              () -> 0,
              () -> 0,
              List::of,
              () -> 0,
              () -> true,
              new SnapshotCopyPacer());
      for (int groupId = 0; groupId < groupCount; groupId++) {
        Elections elections = new Elections(groupId, context, node, List::of);
        Timer timer =
            elections
                .bindTimers()
                .call(
                    () ->
                        state == State.STATE_FOLLOWER
                            ? factory.getElectionTimer(true, "election")
                            : factory.getVoteTimer(true, "vote"));
        timer.newTimeout(
            _ -> {
              allStarted.countDown();
              if (allStarted.await(10, TimeUnit.SECONDS)) {
                allOverlapped.countDown();
              }
            },
            1,
            TimeUnit.MILLISECONDS);
        for (int count = 0; count < CHECKS_PER_TIMEOUT; count++) {
          elections.checkTimeouts();
        }
      }
      assertThat(allOverlapped.await(10, TimeUnit.SECONDS)).isTrue();
    }
  }
}
