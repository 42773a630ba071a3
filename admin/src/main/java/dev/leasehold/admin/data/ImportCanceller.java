package dev.leasehold.admin.data;

import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ShardRequest;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Releases the IDs and the existing holders that interrupted imports have reserved. */
public final class ImportCanceller {
  /**
   * The {@code reservedHolders} stay reserved, because imported items name them as their holder. So
   * do the {@code reservedFeeds}: an empty feed would make its consumers delete all their entries.
   * The {@code reservedSegments} have entries of queues that exist or stay reserved.
   */
  public record Result(
      int releasedCount,
      List<String> reservedHolders,
      List<String> reservedFeeds,
      List<String> reservedSegments) {}

  private ImportCanceller() {}

  public static Result cancelImports(AdminClient client, Consumer<String> progressListener)
      throws IOException, InterruptedException {
    Set<String> reservedIds = ConcurrentHashMap.newKeySet();
    Set<String> holders = ConcurrentHashMap.newKeySet();
    Set<String> existingHolders = ConcurrentHashMap.newKeySet();
    Set<String> queueIds = ConcurrentHashMap.newKeySet();
    Auditor.auditWorld(
        client,
        progressListener,
        (header, log) -> {
          if ((header.flags() & ObjectFlags.HOLDER_RESERVED) != 0) {
            existingHolders.add(header.objectId());
          }
          if ((header.flags() & ObjectFlags.EXISTS) != 0
              && header.objectId().startsWith(RuntimeTypes.PREFIX)) {
            queueIds.add(header.objectId());
          }
          String holder = log.getExchanges().getLedger().getHolder();
          if ((header.flags() & ObjectFlags.IMPORT_RESERVED) != 0) {
            reservedIds.add(header.objectId());
          } else if (holder != null) {
            holders.add(holder);
          }
        });
    // A holder that init created would not list its items.
    holders.retainAll(reservedIds);
    reservedIds.removeAll(holders);
    List<String> feeds =
        reservedIds.stream()
            .filter(objectId -> ObjectIds.getType(objectId).equals(RuntimeTypes.FEED.name()))
            .sorted()
            .toList();
    feeds.forEach(reservedIds::remove);
    queueIds.addAll(feeds);
    List<String> segments =
        reservedIds.stream().filter(objectId -> isSegmentOf(objectId, queueIds)).sorted().toList();
    segments.forEach(reservedIds::remove);
    DataClient dataClient = new DataClient(client);
    dataClient.sendInBatches(
        DataRoute.RESERVE_HOLDERS,
        List.copyOf(existingHolders),
        batch -> new ShardRequest.ReserveHolders(batch, false),
        _ -> {});
    dataClient.sendInBatches(
        DataRoute.RESERVE_IDS,
        List.copyOf(reservedIds),
        batch -> new ShardRequest.ReserveIds(batch, false),
        _ -> {});
    return new Result(reservedIds.size(), holders.stream().sorted().toList(), feeds, segments);
  }

  /** The key of a segment is its queue's type and key, and a slot, with colons between them. */
  private static boolean isSegmentOf(String objectId, Set<String> queueIds) {
    String prefix = RuntimeTypes.SEGMENT.name() + "/";
    return objectId.startsWith(prefix)
        && queueIds.contains(
            objectId.substring(prefix.length()).replaceFirst("([^:]*):(.*):[0-9]+$", "$1/$2"));
  }
}
