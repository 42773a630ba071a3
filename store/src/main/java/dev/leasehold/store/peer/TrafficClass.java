package dev.leasehold.store.peer;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.google.protobuf.Message;

/** The two connections to a peer. No vote or quorum round waits behind a large entry or file. */
enum TrafficClass {
  /** Status messages, heartbeats, elections and recovery queries. */
  CONTROL,
  /** Entries and snapshots, and JRaft's probes, which must stay in order with them. */
  BULK;

  static TrafficClass classifyRequest(Message request) {
    return switch (request) {
      // JRaft gives a probe empty data, and a heartbeat none.
      case AppendEntriesRequest append when append.hasData() || append.getEntriesCount() > 0 ->
          BULK;
      case InstallSnapshotRequest _, GetFileRequest _ -> BULK;
      default -> CONTROL;
    };
  }
}
