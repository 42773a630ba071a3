package dev.leasehold.store.replication;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.util.concurrent.DefaultFixedThreadsExecutorGroup;
import com.alipay.sofa.jraft.util.concurrent.DefaultSingleThreadExecutor;
import com.alipay.sofa.jraft.util.concurrent.SingleThreadExecutor;
import java.util.List;

/**
 * JRaft's settings. JRaft derives all its timeouts from one election timeout; this class separates
 * them, so that failure detection is quick while elections tolerate slow machines. See
 * journal/store-elections.md.
 */
final class RaftNodeOptions extends NodeOptions {
  /** A candidate waits this long for votes, each of which needs several disk syncs. */
  private static final int VOTE_TIMEOUT_MILLIS = 4_000;

  /** The heartbeat interval, and the minimum interval at which a follower checks for silence. */
  private static final int POLL_INTERVAL_MILLIS = 125;

  private static final int LEADER_SILENCE_MILLIS = 1_000;

  /** A leader steps down after this long without a majority. No read depends on it. */
  private static final int QUORUM_SILENCE_MILLIS = 3_000;

  private final RaftEndpoint endpoint;
  private volatile int fixedTimeoutMillis = VOTE_TIMEOUT_MILLIS;

  RaftNodeOptions(
      ReplicaContext context,
      ReplicaFiles files,
      RaftStateMachine stateMachine,
      RaftEndpoint endpoint,
      List<String> voters) {
    this.endpoint = endpoint;
    setFsm(stateMachine);
    setInitialConf(PeerIds.toConfiguration(voters));
    setSnapshotUri(files.getSnapshotDirectory().toString());
    setSnapshotIntervalSecs(0);
    setServiceFactory(
        new DefaultJRaftServiceFactory() {
          @Override
          public LogStorage createLogStorage(String uri, RaftOptions options) {
            return files.logStorage;
          }

          @Override
          public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
            return files.votes;
          }
        });
    setSharedTimerPool(true);
    setSharedElectionTimer(true);
    setSharedVoteTimer(true);
    setSharedStepDownTimer(true);
    setSharedSnapshotTimer(true);
    setAppendEntriesExecutors(
        new DefaultFixedThreadsExecutorGroup(
            new SingleThreadExecutor[] {
              new DefaultSingleThreadExecutor(context.transport().getLoop().getNettyLoop())
            }));
    RaftOptions raft = getRaftOptions();
    raft.setSyncMeta(true);
    raft.setElectionHeartbeatFactor(VOTE_TIMEOUT_MILLIS / POLL_INTERVAL_MILLIS);
    raft.setMaxElectionDelayMs(POLL_INTERVAL_MILLIS);
    raft.setDisruptorBufferSize(1024);
    // Bounds the catch-up traffic ahead of other groups on the shared connection to about 4 MB.
    raft.setMaxReplicatorInflightMsgs(8);
    raft.setMaxByteCountPerRpc(1 << 20);
  }

  /** Initializes {@code node} with these options. */
  boolean initializeNode(NodeImpl node) {
    NodeManager.getInstance().addAddress(node.getServerId().getEndpoint());
    // The vote, step-down and heartbeat timers keep the intervals that init derives.
    if (!node.init(this)) {
      return false;
    }
    // Only the election timer takes the new one.

    node.resetElectionTimeoutMs(POLL_INTERVAL_MILLIS);
    fixedTimeoutMillis = 0;
    return true;
  }

  RaftEndpoint getEndpoint() {
    return endpoint;
  }

  /**
   * After initialization, returns how long a follower trusts a silent leader: not at all once its
   * connection has closed.
   */
  @Override
  public int getElectionTimeoutMs() {
    int fixedMillis = fixedTimeoutMillis;
    if (fixedMillis != 0) {
      return fixedMillis;
    }
    return endpoint.isLeaderDisconnected() ? 1 : LEADER_SILENCE_MILLIS;
  }

  @Override
  public int getLeaderLeaseTimeoutMs() {
    return QUORUM_SILENCE_MILLIS;
  }
}
