package dev.leasehold.store.shard.leader;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.protocol.index.IndexQuery;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.shard.state.ObjectTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Serves the pages of {@link IndexQuery.TypeScan}s, from one {@link TypeListing} for each. */
final class TypeScans {
  private static final long IDLE_TIMEOUT_NANOS = 5_000_000_000L;

  private final LeaderTerm term;
  private final ObjectTable objects;
  private final Map<IndexQuery.TypeScan, Scan> scans = new HashMap<>();

  private static final class Scan {
    final long mapVersion;
    final CompletableFuture<TypeListing> listing = new CompletableFuture<>();
    long readCount;

    Scan(long mapVersion) {
      this.mapVersion = mapVersion;
    }
  }

  TypeScans(LeaderTerm term, ObjectTable objects) {
    this.term = term;
    this.objects = objects;
  }

  void readPage(IndexQuery query, IndexQuery.TypeScan typeScan, Consumer<ShardResponse> callback) {
    Scan scan = getOrCreateScan(typeScan);
    long readCount = ++scan.readCount;
    term.schedule(
        IDLE_TIMEOUT_NANOS,
        () -> {
          if (scan.readCount == readCount) {
            scans.remove(typeScan, scan);
          }
        });
    scan.listing.thenAccept(
        listing -> {
          // A sweep may delete the rows of a range that has left.
          if (term.getShardMap().version() != scan.mapVersion) {
            readPage(query, typeScan, callback);
            return;
          }
          term.readInBackground(
              objects.getView(),
              view ->
                  new ShardResponse.IndexPage(scan.mapVersion, readEntries(listing, view, query)),
              callback::accept);
        });
  }

  /** A listing lacks the objects that a later map has brought. */
  private Scan getOrCreateScan(IndexQuery.TypeScan typeScan) {
    Scan scan = scans.get(typeScan);
    if (scan == null || scan.mapVersion != term.getShardMap().version()) {
      scan = new Scan(term.getShardMap().version());
      scans.put(typeScan, scan);
      TypeListing.createListing(term, objects, typeScan.type(), scan.listing::complete);
    }
    return scan;
  }

  private static List<byte[]> readEntries(TypeListing listing, StorageView view, IndexQuery query) {
    List<byte[]> entries = new ArrayList<>();
    byte[] from = query.from();
    byte[] nextId = Arrays.copyOfRange(from, Math.min(1, from.length), from.length);
    while (nextId != null && entries.size() < query.getEntryCount()) {
      TypeListing.Page page =
          listing.readPage(view, nextId, query.getEntryCount() - entries.size(), _ -> true);
      page.objectIds().forEach(objectId -> entries.add(("\0" + objectId).getBytes(UTF_8)));
      nextId = page.nextId();
    }
    return entries;
  }
}
