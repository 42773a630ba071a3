package dev.leasehold.admin.data;

import dev.leasehold.admin.archive.LiveObjects;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Gatherers;

/** Reads and restores objects through the admin API. */
public final class RemoteLiveObjects implements LiveObjects {
  /** A worker holds the images of one request in memory. */
  private static final int IDS_PER_REQUEST = 64;

  private final DataClient client;

  public RemoteLiveObjects(AdminClient adminClient) {
    client = new DataClient(adminClient);
  }

  /** Returns the cluster's Unix time in milliseconds, which this machine's clock may not have. */
  public LongSupplier createClusterClock() throws IOException, InterruptedException {
    long startMillis =
        client.sendRequest(DataRoute.READ_TIME, new ShardResponse.Done()).timeMillis();
    long startNanos = System.nanoTime();
    return () -> startMillis + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  @Override
  public List<ObjectImage> readImages(List<String> objectIds)
      throws IOException, InterruptedException {
    List<ObjectImage> images = new ArrayList<>();
    for (List<String> batch :
        objectIds.stream().gather(Gatherers.windowFixed(IDS_PER_REQUEST)).toList()) {
      images.addAll(
          client
              .sendRequest(DataRoute.READ_LIVE_OBJECTS, new ShardRequest.ReadObjects(batch))
              .objects());
    }
    return images;
  }

  @Override
  public void checkRestoration(DataRoute.RestorationSummary summary)
      throws IOException, InterruptedException {
    client.sendRequest(DataRoute.CHECK_RESTORATION, summary);
  }

  @Override
  public String restoreObjects(DataRoute.RestorationCall call)
      throws IOException, InterruptedException {
    return client.sendRequest(DataRoute.RESTORE_OBJECTS, call).json();
  }
}
