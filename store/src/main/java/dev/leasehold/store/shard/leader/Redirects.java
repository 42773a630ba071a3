package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.store.shard.state.ShardRouting;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Handles clients' requests for objects that the shard does not own. Those for a slice that is
 * arriving wait, because the client may have its source's new map. Any other client has an older
 * map than this shard, and gets a {@link GatewayMessage.WrongShard}.
 */
final class Redirects extends LeaderTerm.BufferedOutput {
  /** Further requests are answered as if their objects were elsewhere, and so are sent again. */
  private static final int MAX_WAITING_COUNT = 250_000;

  private final LeaderTerm term;
  private final Set<ClientLink> links = new LinkedHashSet<>();
  private List<Runnable> waiting = new ArrayList<>();

  Redirects(LeaderTerm term) {
    this.term = term;
  }

  /** Tells the gateway that its requests for other shards' objects were dropped. */
  void redirectLink(ClientLink link) {
    links.add(link);
    term.requestFlush(this);
  }

  /**
   * Returns true if the shard owns the object. Otherwise it runs {@code retry} later, or runs
   * {@code drop} and redirects {@code link}.
   */
  boolean checkOwnership(ClientLink link, String objectId, Runnable retry, Runnable drop) {
    ShardRouting routing = term.getRouting();
    if (routing.isLocal(objectId)) {
      return true;
    }
    if (!routing.isArriving(objectId) || !tryDefer(retry)) {
      drop.run();
      redirectLink(link);
    }
    return false;
  }

  /** Runs {@code retry} after the next change of the routing, unless too many requests wait. */
  boolean tryDefer(Runnable retry) {
    return waiting.size() < MAX_WAITING_COUNT && waiting.add(retry);
  }

  void retryWaitingRequests() {
    List<Runnable> retries = waiting;
    waiting = new ArrayList<>();
    retries.forEach(Runnable::run);
  }

  @Override
  void flush() {
    links.forEach(link -> link.send(new GatewayMessage.WrongShard(term.getShardMap())));
    links.clear();
  }
}
