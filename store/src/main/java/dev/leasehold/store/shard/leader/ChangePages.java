package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.shard.archive.ChangeReader;
import dev.leasehold.store.shard.archive.KeyList;
import dev.leasehold.store.shard.state.ShardMetadata;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the changes of one cut to an archive. It reads each page while the previous one travels,
 * because a loaded cluster's round trip takes as long as the read.
 */
final class ChangePages {
  private static final int MAX_PAGE_BYTES = 4 << 20;

  private final LeaderTerm term;
  private final @Nullable KeyList changedKeys;
  private @Nullable Read nextRead;
  private boolean isClosed;

  private record Read(ShardRequest.ReadCutChanges request, CompletableFuture<ShardResponse> page) {}

  /** {@code changedKeys} include all that were written since the archive's previous cut. */
  ChangePages(LeaderTerm term, @Nullable KeyList changedKeys) {
    this.term = term;
    this.changedKeys = changedKeys;
  }

  void readPage(
      StorageView view, ShardRequest.ReadCutChanges request, Consumer<ShardResponse> callback) {
    Read read =
        nextRead != null && isEquivalent(nextRead.request(), request)
            ? nextRead
            : startRead(view, request);
    nextRead = null;
    read.page()
        .thenAccept(
            response -> {
              if (response instanceof ShardResponse.ChangePage page
                  && !page.isLast()
                  && !isClosed
                  && determinesLaterPages(request)) {
                nextRead =
                    startRead(
                        view,
                        new ShardRequest.ReadCutChanges(
                            request.cutId(),
                            page.lastKey(),
                            request.archivedKeys(),
                            request.pageBytes()));
              }
              callback.accept(response);
            });
  }

  /** Call this before the cut's view is closed. */
  void close() {
    isClosed = true;
  }

  private static boolean determinesLaterPages(ShardRequest.ReadCutChanges request) {
    ShardRequest.ArchivedKeys keys = request.archivedKeys();
    return keys == null || keys.isLast();
  }

  private static boolean isEquivalent(
      ShardRequest.ReadCutChanges expected, ShardRequest.ReadCutChanges actual) {
    return Arrays.equals(expected.afterKey(), actual.afterKey())
        && (expected.archivedKeys() == null) == (actual.archivedKeys() == null);
  }

  private Read startRead(StorageView view, ShardRequest.ReadCutChanges request) {
    CompletableFuture<ShardResponse> page = new CompletableFuture<>();
    term.readInBackground(view, retained -> readRows(retained, request), page::complete);
    return new Read(request, page);
  }

  private ShardResponse readRows(StorageView view, ShardRequest.ReadCutChanges request) {
    ChangeReader reader =
        new ChangeReader(
            view,
            ShardMetadata.readFrom(view, term.getShardMap()),
            term.shardId,
            request.afterKey(),
            Math.clamp(request.pageBytes(), 1, MAX_PAGE_BYTES));
    ShardRequest.ArchivedKeys archivedKeys = request.archivedKeys();
    if (archivedKeys != null) {
      return reader.readDifferingRows(archivedKeys);
    }
    return changedKeys == null
        ? new ShardResponse.UnknownBase()
        : reader.readChangedRows(changedKeys);
  }
}
