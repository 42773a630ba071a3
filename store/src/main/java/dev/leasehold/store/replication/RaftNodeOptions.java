package dev.leasehold.store.replication;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.util.concurrent.DefaultFixedThreadsExecutorGroup;
import com.alipay.sofa.jraft.util.concurrent.DefaultSingleThreadExecutor;
import com.alipay.sofa.jraft.util.concurrent.SingleThreadExecutor;
import dev.leasehold.store.peer.ReplicaId;
import java.util.List;

/** JRaft's settings. {@link Elections} replaces its election and vote timeouts. */
final class RaftNodeOptions extends NodeOptions {
  /** The limit of a leadership transfer, from which JRaft also derives its other intervals. */
  static final int BASE_TIMEOUT_MILLIS = 1_000;

  private static final int HEARTBEAT_INTERVAL_MILLIS = 100;

  /** A leader steps down after this long without a majority. No read depends on it. */
  private static final int QUORUM_SILENCE_MILLIS = 3_000;

  private final RaftEndpoint endpoint;
  private final Elections elections;

  RaftNodeOptions(
      ReplicaContext context,
      ReplicaFiles files,
      RaftStateMachine stateMachine,
      RaftEndpoint endpoint,
      Elections elections,
      List<ReplicaId> voters) {
    this.endpoint = endpoint;
    this.elections = elections;
    setFsm(stateMachine);
    setInitialConf(PeerIds.toConfiguration(voters, List.of()));
    setSnapshotUri(files.getSnapshotDirectory().toString());
    setSnapshotIntervalSecs(0);
    setFilterBeforeCopyRemote(true);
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

          @Override
          public SnapshotStorage createSnapshotStorage(NodeOptions options) {
            return new ResumableSnapshotStorage(files, options.getRaftOptions());
          }
        });
    setSharedTimerPool(true);
    setSharedStepDownTimer(true);
    setSharedSnapshotTimer(true);
    setAppendEntriesExecutors(
        new DefaultFixedThreadsExecutorGroup(
            new SingleThreadExecutor[] {
              new DefaultSingleThreadExecutor(context.transport().getLoop().getNettyLoop())
            }));
    RaftOptions raft = getRaftOptions();
    raft.setSyncMeta(true);
    raft.setElectionHeartbeatFactor(BASE_TIMEOUT_MILLIS / HEARTBEAT_INTERVAL_MILLIS);
    raft.setDisruptorBufferSize(1024);
    // Bounds the catch-up traffic ahead of other groups on the shared connection to about 4 MB.
    raft.setMaxReplicatorInflightMsgs(8);
    raft.setMaxByteCountPerRpc(1 << 20);
  }

  /** Initializes {@code node} with these options. */
  boolean initializeNode(NodeImpl node) {
    NodeManager.getInstance().addAddress(node.getServerId().getEndpoint());
    return elections.bindTimers().call(() -> node.init(this));
  }

  RaftEndpoint getEndpoint() {
    return endpoint;
  }

  /** JRaft neither requests nor grants a pre-vote within this time of a message from its leader. */
  @Override
  public int getElectionTimeoutMs() {
    return elections.isLeaderless() ? 0 : BASE_TIMEOUT_MILLIS;
  }

  @Override
  public int getLeaderLeaseTimeoutMs() {
    return QUORUM_SILENCE_MILLIS;
  }
}
