package dev.leasehold.store.replication;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import dev.leasehold.store.peer.PeerMessage.NodeStatus;
import dev.leasehold.store.peer.ReplicaId;
import dev.leasehold.store.peer.ReplicaStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the replica that first finishes replaying its log lead. Raft elects the one with the longest
 * log, whose snapshot may be the oldest. JRaft refuses a transfer until the leader has applied an
 * entry of its own term, so this class asks the successor to start an election, which is always
 * safe. Runs on the transport's loop.
 */
final class ReplayHandover {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplayHandover.class);

  /** A leader that starts within this time keeps its term. Also the interval between attempts. */
  private static final long DELAY_NANOS = 1_000_000_000L;

  private final int groupId;
  private final NodeImpl node;
  private final ReplicaLeadership leadership;

  private long waitStartNanos = System.nanoTime();

  ReplayHandover(int groupId, NodeImpl node, ReplicaLeadership leadership) {
    this.groupId = groupId;
    this.node = node;
    this.leadership = leadership;
  }

  void checkReplay(long term, long lastIndex) {
    long nowNanos = System.nanoTime();
    if (node.getNodeState() != State.STATE_LEADER
        || leadership.getLastStartedTerm() >= term
        || isWaitingForCommit(lastIndex)) {
      waitStartNanos = nowNanos;
    } else if (nowNanos - waitStartNanos > DELAY_NANOS) {
      leadership
          .findBestSuccessor(peer -> hasWholeLog(peer, lastIndex))
          .ifPresent(successor -> requestElection(successor, term));
    }
  }

  /** Such a leader waits for the disks, as any successor would. */
  private boolean isWaitingForCommit(long lastIndex) {
    long commitIndex = node.getLastCommittedIndex();
    return commitIndex < lastIndex && node.getLastAppliedLogIndex() >= commitIndex;
  }

  private boolean hasWholeLog(NodeStatus peer, long lastIndex) {
    ReplicaStatus replica = peer.findReplica(groupId);
    return replica != null && replica.lastIndex() == lastIndex;
  }

  private void requestElection(ReplicaId successor, long term) {
    waitStartNanos = System.nanoTime();
    LOGGER.info(
        "Transferring the leadership of group {} to {}, because it has replayed its log first",
        groupId,
        successor.nodeName());
    leadership.requestElection(successor, term);
  }
}
