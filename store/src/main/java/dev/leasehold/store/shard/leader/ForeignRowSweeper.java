package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.shard.MoveStep;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.group.ReplicatedLog;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.store.shard.state.PreparedCommand;
import dev.leasehold.store.shard.state.RangeScan;
import dev.leasehold.store.shard.state.ShardRouting;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StorageKeys;
import java.util.ArrayList;
import java.util.List;

/**
 * Deletes the rows that a move has left on its source, or on the destination of a move that was
 * aborted. See {@link MoveState}. A new leader starts over.
 */
final class ForeignRowSweeper {
  private static final List<byte[]> FROM_KEYS =
      List.of(
          StorageKeys.getFirstKey(StorageKeys.HEADER),
          StorageKeys.getFirstKey(StorageKeys.DEAD_LETTER),
          StorageKeys.encodeTimedKey(StorageKeys.CALL, CallIds.PERMANENT, StorageKeys.EMPTY));

  private final LeaderTerm term;
  private final ShardState state;
  private final ReplicatedLog log;
  private final Proposer proposer;
  private boolean isRunning;

  ForeignRowSweeper(LeaderTerm term, ShardState state, ReplicatedLog log, Proposer proposer) {
    this.term = term;
    this.state = state;
    this.log = log;
    this.proposer = proposer;
  }

  void startIfNeeded() {
    if (isRunning || !state.moves.needsSweep()) {
      return;
    }
    isRunning = true;
    // A checkpoint cannot be captured within a log entry.
    term.schedule(
        0,
        () -> {
          long sweep = state.moves.getRequestedSweep();
          ShardRouting routing = term.getRouting();
          RangeScan scan =
              new RangeScan(
                  FROM_KEYS, objectId -> !routing.isLocal(objectId), RangeCopier.OBJECTS_PER_BATCH);
          log.forceCheckpoint(
              view -> {
                view.close();
                term.bindToTerm(
                        new ScanPipeline(
                                term,
                                state.objects,
                                scan,
                                this::dropRows,
                                () -> completeSweep(sweep))
                            ::readNextPage)
                    .run();
              });
        });
  }

  private void dropRows(List<ShardResponse.StorageEntry> rows, Runnable callback) {
    term.runInBackground(
        () -> prepareDeletion(rows, 0),
        prepared -> proposer.propose(prepared, _ -> callback.run()));
  }

  private void completeSweep(long sweep) {
    proposer.propose(
        prepareDeletion(List.of(), sweep),
        _ -> {
          isRunning = false;
          startIfNeeded();
        });
  }

  private PreparedCommand prepareDeletion(
      List<ShardResponse.StorageEntry> rows, long completedSweep) {
    List<String> objectIds = new ArrayList<>();
    List<byte[]> keys = new ArrayList<>();
    for (ShardResponse.StorageEntry row : rows) {
      if (row.key()[0] == StorageKeys.HEADER) {
        objectIds.add(StorageKeys.decodeObjectKey(row.key()));
      } else {
        keys.add(row.key());
      }
    }
    return state.prepareCommand(
        new Command.ApplyMoveStep(new MoveStep.DropRows(objectIds, keys, completedSweep)),
        term.shardId);
  }
}
