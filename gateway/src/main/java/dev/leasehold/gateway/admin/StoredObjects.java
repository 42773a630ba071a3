package dev.leasehold.gateway.admin;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Reads the objects of a type from the shards, a page at a time, without activating them. */
final class StoredObjects {
  /** Each page costs the shard a pass over its active objects, so pages are large. */
  private static final int HEADER_PAGE_SIZE = 20_000;

  /** The shard reads the headers of one request on its loop. */
  private static final int IMAGE_PAGE_SIZE = 128;

  private static final int SAMPLE_SIZE = 1_000;
  private static final long MAX_SAMPLE_BYTES = 32 << 20;

  private final ClusterAccess cluster;

  StoredObjects(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  Optional<String> findFirstId(String typeName) {
    return listHeaders(typeName, "", 1).stream().map(ObjectHeader::objectId).findFirst();
  }

  Stream<ObjectImage> readObjects(String typeName, Predicate<ObjectHeader> filter) {
    return readImages(streamIds(typeName, filter));
  }

  /** Reads a random sample of the first {@link #HEADER_PAGE_SIZE} matching objects. */
  Stream<ObjectImage> readSample(String typeName, Predicate<ObjectHeader> filter) {
    List<String> objectIds =
        new ArrayList<>(streamIds(typeName, filter).limit(HEADER_PAGE_SIZE).toList());
    // With a constant seed, repeating a refused deployment checks the same objects.
    Collections.shuffle(objectIds, new SplittableRandom(0));
    AtomicLong byteCount = new AtomicLong();
    return readImages(objectIds.stream().limit(SAMPLE_SIZE))
        .takeWhile(image -> byteCount.getAndAdd(image.countLogBytes()) < MAX_SAMPLE_BYTES);
  }

  /** Also reads the objects whose creation is undecided. */
  Stream<ObjectImage> readObjectsWithOpenWork() {
    return readAnyImages(
        new ShardListings(cluster)
                .listObjects(ShardRequest.ObjectFilter.OPEN_WORK, "", null, "", Integer.MAX_VALUE)
                .stream()
                .map(object -> object.header().objectId())
                .filter(objectId -> !objectId.startsWith(RuntimeTypes.PREFIX)));
  }

  /** Omits the objects that were destroyed after their IDs had been listed. */
  Stream<ObjectImage> readImages(Stream<String> objectIds) {
    return readAnyImages(objectIds)
        .filter(image -> (image.header().flags() & ObjectFlags.EXISTS) != 0);
  }

  Stream<ObjectImage> readAnyImages(Stream<String> objectIds) {
    return objectIds
        .gather(Gatherers.windowFixed(IMAGE_PAGE_SIZE))
        .flatMap(
            page -> Stream.generate(createPageReader(page)).takeWhile(images -> !images.isEmpty()))
        .flatMap(List::stream);
  }

  /** Returns a function that reads some further objects, all of one shard, or none at the end. */
  private Supplier<List<ObjectImage>> createPageReader(List<String> objectIds) {
    List<String> remainingIds = new ArrayList<>(objectIds);
    return () -> {
      if (remainingIds.isEmpty()) {
        return List.of();
      }
      List<ObjectImage> images =
          cluster.runWithStableMap("a search of objects", () -> readFirstImages(remainingIds));
      images.forEach(image -> remainingIds.remove(image.header().objectId()));
      return images;
    };
  }

  /** Reads the first of {@code objectIds}, and some of the others that are on its shard. */
  private List<ObjectImage> readFirstImages(List<String> objectIds) {
    ShardMap shardMap = cluster.getShardMap();
    int shardId = shardMap.getShardId(objectIds.getFirst());
    ShardResponse.ImagePage page =
        cluster.queryShard(
            shardId,
            new ShardRequest.ReadObjects(
                objectIds.stream().filter(id -> shardMap.getShardId(id) == shardId).toList()),
            ShardResponse.ImagePage.class);
    while (!page.isComplete()) {
      page =
          page.appendSegments(
              cluster.queryShard(
                  shardId, page.createContinuation(), ShardResponse.ImagePage.class));
    }
    return page.objects();
  }

  private Stream<String> streamIds(String typeName, Predicate<ObjectHeader> filter) {
    return Stream.iterate(
            listHeaders(typeName, "", HEADER_PAGE_SIZE),
            page -> !page.isEmpty(),
            page ->
                page.size() < HEADER_PAGE_SIZE
                    ? List.of()
                    : listHeaders(typeName, page.getLast().objectId(), HEADER_PAGE_SIZE))
        .flatMap(List::stream)
        .filter(filter)
        .map(ObjectHeader::objectId);
  }

  private List<ObjectHeader> listHeaders(String typeName, String afterObjectId, int limit) {
    return new ShardListings(cluster)
            .listObjects(ShardRequest.ObjectFilter.ALL, typeName + "/", null, afterObjectId, limit)
            .stream()
            .map(ShardResponse.ObjectSummary::header)
            .toList();
  }
}
