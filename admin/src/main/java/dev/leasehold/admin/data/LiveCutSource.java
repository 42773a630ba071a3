package dev.leasehold.admin.data;

import dev.leasehold.admin.archive.CutSource;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.io.IOException;
import java.time.Duration;

/** Takes the cuts of an archive through the admin API. */
public final class LiveCutSource implements CutSource {
  /** A silent worker delays a cut by this long, so it is far below the interval between cuts. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);

  private final DataClient client;

  public LiveCutSource(AdminClient adminClient) {
    client = new DataClient(adminClient, REQUEST_TIMEOUT, /* spreadsRequests= */ false);
  }

  @Override
  public OpenCut takeCut(DataRoute.ArchiveCutRequest request)
      throws IOException, InterruptedException {
    DataRoute.ArchiveCut description = client.sendRequest(DataRoute.TAKE_ARCHIVE_CUT, request);
    WorldCut cut = new WorldCut(client, description.cut());
    return new OpenCut() {
      @Override
      public DataRoute.ArchiveCut getDescription() {
        return description;
      }

      @Override
      public ShardResponse readChanges(int shardId, ShardRequest.ReadCutChanges read)
          throws IOException, InterruptedException {
        return client.sendRequest(
            DataRoute.READ_CHANGES, new DataRoute.ChangeRequest(shardId, read));
      }

      @Override
      public ShardResponse.EntryPage readControlEntries(byte[] afterKey)
          throws IOException, InterruptedException {
        return cut.readControlEntries(afterKey);
      }

      @Override
      public void runOnAllShards(GroupTask task) throws IOException, InterruptedException {
        cut.runOnAllShards(task::runOnGroup);
      }

      @Override
      public void reportArchived() throws IOException, InterruptedException {
        client.sendRequest(
            DataRoute.REPORT_ARCHIVED_CUT, new DataRoute.ClusterTime(description.timeMillis()));
      }

      @Override
      public void close() {
        cut.close();
      }
    };
  }
}
