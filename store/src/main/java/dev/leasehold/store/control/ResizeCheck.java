package dev.leasehold.store.control;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.control.ControlRequest;
import dev.leasehold.protocol.control.ControlResponse;
import dev.leasehold.protocol.control.ShardPlan;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.transport.ClusterRouter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides, before anything moves, whether the cluster can add or remove the requested shards. */
final class ResizeCheck {
  /** {@code finalShardIds} are in ascending order, and empty if there is a {@code refusal}. */
  record Verdict(List<Integer> finalShardIds, ControlResponse.@Nullable Failure refusal) {}

  private final ClusterRouter router;
  private final ShardHosts hosts;
  private final ShardPlan plan;
  private final List<Integer> currentIds;

  ResizeCheck(ClusterRouter router, ShardHosts hosts, ShardPlan plan) {
    this.router = router;
    this.hosts = hosts;
    this.plan = plan;
    currentIds = plan.listFinalShardIds();
  }

  CompletableFuture<Verdict> checkRequest(ControlRequest request) {
    Verdict verdict =
        request instanceof ControlRequest.AddShards(int shardCount)
            ? checkAddition(shardCount)
            : checkRemoval(((ControlRequest.RemoveShards) request).shardIds());
    if (verdict.refusal() != null || verdict.finalShardIds().equals(currentIds)) {
      return CompletableFuture.completedFuture(verdict);
    }
    List<Integer> neededIds =
        plan.shardMap().getShardIds().stream()
            .filter(
                id ->
                    !plan.shardMap().emptyShardIds().contains(id)
                        || verdict.finalShardIds().contains(id))
            .toList();
    return ShardQueries.askShards(router, neededIds, new ShardRequest.GetStatus())
        .thenApply(
            statuses -> {
              String failure = ShardQueries.findFailure(statuses.values());
              return failure == null
                  ? verdict
                  : refuse(ErrorCode.REFUSED, failure + ", and moving a range needs every shard");
            });
  }

  private Verdict checkAddition(int shardCount) {
    if (shardCount < currentIds.size() || shardCount > Frame.MAX_SHARD_COUNT) {
      return refuse(
          ErrorCode.INVALID_REQUEST,
          "shardCount (%d) must be from the current %d to %d"
              .formatted(shardCount, currentIds.size(), Frame.MAX_SHARD_COUNT));
    }
    if (shardCount == currentIds.size()) {
      return new Verdict(currentIds, null);
    }
    if (plan.isResizing()) {
      return refuse(
          ErrorCode.REFUSED,
          "the change to the shards " + currentIds + " is in progress; see 'leasehold shard list'");
    }
    String shortage = hosts.findShortage();
    if (shortage != null) {
      return refuse(ErrorCode.REFUSED, shortage);
    }
    List<Integer> addedIds =
        ResizePlanner.chooseShardIds(plan.catalog(), shardCount - currentIds.size());
    return new Verdict(
        Stream.concat(currentIds.stream(), addedIds.stream()).sorted().toList(), null);
  }

  /** A shard that is already being removed is accepted, so that the request can be repeated. */
  private Verdict checkRemoval(List<Integer> shardIds) {
    for (int shardId : shardIds) {
      if (!currentIds.contains(shardId) && plan.catalog().findEntry(shardId) == null) {
        return refuse(
            ErrorCode.NOT_FOUND,
            "shard %d does not exist; the cluster has %s".formatted(shardId, currentIds));
      }
    }
    List<Integer> remainingIds = currentIds.stream().filter(id -> !shardIds.contains(id)).toList();
    if (remainingIds.stream().noneMatch(plan.shardMap()::hasShard)) {
      return refuse(ErrorCode.REFUSED, "a cluster needs at least one shard");
    }
    List<String> fullNames =
        remainingIds.stream().flatMap(id -> hosts.listFullNodes(id).stream()).distinct().toList();
    if (!fullNames.isEmpty() && !remainingIds.equals(currentIds)) {
      return refuse(
          ErrorCode.REFUSED,
          "the store nodes " + fullNames + " of the remaining shards are low on disk space");
    }
    return new Verdict(remainingIds, null);
  }

  private static Verdict refuse(ErrorCode code, String reason) {
    return new Verdict(
        List.of(), new ControlResponse.Failure(code, "nothing was changed: " + reason));
  }
}
