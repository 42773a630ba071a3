package dev.leasehold.admin.archive;

import dev.leasehold.admin.data.DataRoute;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.io.IOException;

/** The cluster that an archive follows. */
public interface CutSource {
  /** A blocking operation on one group. */
  interface GroupTask {
    void runOnGroup(int groupId) throws IOException, InterruptedException;
  }

  /** A consistent cut, which the shards keep until it is closed or their leaders change. */
  interface OpenCut extends AutoCloseable {
    DataRoute.ArchiveCut getDescription();

    ShardResponse readChanges(int shardId, ShardRequest.ReadCutChanges request)
        throws IOException, InterruptedException;

    /** Returns the control group's next entries, or none at the end. */
    ShardResponse.EntryPage readControlEntries(byte[] afterKey)
        throws IOException, InterruptedException;

    void runOnAllShards(GroupTask task) throws IOException, InterruptedException;

    /** Tells the cluster, for its metric, that the cut is on disk. */
    void reportArchived() throws IOException, InterruptedException;

    @Override
    void close();
  }

  OpenCut takeCut(DataRoute.ArchiveCutRequest request) throws IOException, InterruptedException;
}
