package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.shard.ChannelMessage;
import dev.leasehold.protocol.shard.Delivery;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.UnloggedOutput;
import dev.leasehold.store.shard.state.MessageTable;
import dev.leasehold.store.shard.state.ObjectKeys;
import dev.leasehold.store.shard.state.ShardState;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the calls that unlogged queries of other shards make, without the log.
 *
 * <p>A call follows the source's earlier messages. Its response leaves when every version that it
 * saw is committed, and a quorum has confirmed this leader after the call arrived. A call that
 * cannot run that way is refused, and the client's query then runs again as a logged handler.
 */
final class IncomingQueries {
  /** The source's sequencer gets responses without flow control. */
  private static final int MAX_RESPONSE_BYTES = 64 << 10;

  /** The source cancels nothing, so a call to an object that cannot run must end by itself. */
  private static final long TIMEOUT_NANOS = 3_000_000_000L;

  private static final long SWEEP_INTERVAL_MILLIS = 500;

  private final LeaderTerm term;
  private final ShardState state;
  private final Proposer proposer;
  private final ObjectQueues queues;
  private final Placement placement;
  private final ChannelReceiver receiver;
  private final NestedQueries nestedQueries;
  private final LongSupplier deliveryIds;

  /** The unanswered calls by delivery ID, oldest first. */
  private final Long2ObjectLinkedOpenHashMap<IncomingQuery> openQueries =
      new Long2ObjectLinkedOpenHashMap<>();

  private final class IncomingQuery extends UnloggedInput {
    final ClientLink link;
    final ChannelMessage.Query call;
    final long arrivalNanos;
    final NestedQueries.Tree tree =
        new NestedQueries.Tree(() -> finishQuery(this, null), /* mayCallOtherShards= */ false);
    boolean isConfirmed;
    byte @Nullable [] response;

    IncomingQuery(ClientLink link, ChannelMessage.Query call, long arrivalNanos) {
      super(deliveryIds.getAsLong());
      this.link = link;
      this.call = call;
      this.arrivalNanos = arrivalNanos;
    }

    @Override
    long prefetchContent() {
      return arrivalNanos;
    }

    @Override
    DeliverySource beginDelivery() {
      return epoch -> new Delivery.QueryMessage(call.target(), epoch, deliveryId, call.content());
    }

    @Override
    int getByteCount() {
      return MessageTable.MESSAGE_OVERHEAD_BYTES + call.content().length;
    }
  }

  IncomingQueries(
      LeaderTerm term,
      ShardState state,
      Proposer proposer,
      ObjectQueues queues,
      Placement placement,
      ChannelReceiver receiver,
      NestedQueries nestedQueries,
      LongSupplier deliveryIds) {
    this.term = term;
    this.state = state;
    this.proposer = proposer;
    this.queues = queues;
    this.placement = placement;
    this.receiver = receiver;
    this.nestedQueries = nestedQueries;
    this.deliveryIds = deliveryIds;
    term.scheduleRepeating(SWEEP_INTERVAL_MILLIS, this::refuseOverdueQueries);
  }

  /** Checks {@code batch} and looks up its targets on any thread, and returns the task for it. */
  Runnable prepareQueries(ClientLink link, ChannelMessage.Queries batch) {
    List<String> targetIds = batch.queries().stream().map(ChannelMessage.Query::target).toList();
    if (batch.sourceShardId() < 0
        || batch.sourceShardId() >= Frame.MAX_SHARD_COUNT
        || !targetIds.stream().allMatch(ObjectIds::isValid)) {
      throw new DecodingException(
          "Queries have an invalid target or sourceShardId (" + batch.sourceShardId() + ")");
    }
    ObjectKeys targets = ObjectKeys.of(targetIds);
    state.objects.lookUpKeys(targets);
    return () -> acceptQueries(link, batch, targets);
  }

  /** Ignores an output unless it is from the current run of an incoming query. */
  void acceptOutput(WorkerSession session, PreparedOutput prepared) {
    UnloggedOutput output = prepared.output();
    IncomingQuery query = openQueries.get(output.deliveryId());
    if (query == null || !queues.isDeliveredTo(query, session, output.epoch())) {
      return;
    }
    switch (output) {
      case UnloggedOutput.Answer answer -> acceptAnswer(query, answer);
      case UnloggedOutput.QueryCall _ -> nestedQueries.addQuery(query.tree, query, prepared);
      default -> finishQuery(query, null);
    }
  }

  /** Refuses {@code input} if it is an incoming query. */
  void abandonQuery(UnloggedInput input) {
    if (input instanceof IncomingQuery query) {
      finishQuery(query, null);
    }
  }

  private void acceptQueries(ClientLink link, ChannelMessage.Queries batch, ObjectKeys targets) {
    long nowNanos = term.loop.getNanoTime();
    boolean isCongested = link.isCongested();
    List<IncomingQuery> queries = new ArrayList<>(batch.queries().size());
    for (ChannelMessage.Query call : batch.queries()) {
      IncomingQuery query = new IncomingQuery(link, call, nowNanos);
      queries.add(query);
      openQueries.put(query.deliveryId, query);
      if (isCongested || !nestedQueries.tryCountBytes(query.tree, query.getByteCount())) {
        finishQuery(query, null);
      }
    }
    proposer.confirmLeadership(
        () -> {
          for (IncomingQuery query : queries) {
            query.isConfirmed = true;
            sendResponseWhenCommitted(query);
          }
        });
    if (!hasEarlierMessages(batch)
        && receiver.hasProposed(batch.sourceShardId(), batch.endSequence() - 1)) {
      proposer.awaitProposals(() -> dispatchQueries(batch, targets, queries));
    } else {
      dispatchQueries(batch, targets, queries);
    }
  }

  private boolean hasEarlierMessages(ChannelMessage.Queries batch) {
    return state.getReceivedEnd(batch.sourceShardId()) >= batch.endSequence();
  }

  private void dispatchQueries(
      ChannelMessage.Queries batch, ObjectKeys targets, List<IncomingQuery> queries) {
    boolean isInOrder =
        hasEarlierMessages(batch) && batch.mapVersion() == term.getShardMap().version();
    for (int index = 0; index < queries.size(); index++) {
      IncomingQuery query = queries.get(index);
      if (isOpen(query) && !(isInOrder && tryQueueQuery(query, targets, index))) {
        finishQuery(query, null);
      }
    }
  }

  private boolean tryQueueQuery(IncomingQuery query, ObjectKeys targets, int index) {
    if (!term.getRouting().canChange(query.call.target())) {
      return false;
    }
    int handle = state.objects.reserveHandle(targets, index);
    if (queues.table.hasBacklog(handle)) {
      // The backlog may hold an earlier message of the caller.
      return false;
    }
    queues.addUnloggedInput(handle, query);
    placement.requestOwner(handle);
    return true;
  }

  private void acceptAnswer(IncomingQuery query, UnloggedOutput.Answer answer) {
    query.tree.readSet.addVersion(
        new ReadSet.Version(state.objects, query.handle, answer.epoch(), answer.version()));
    queues.removeUnloggedInput(query);
    byte[] response = answer.reply();
    if (response == null
        || response.length > MAX_RESPONSE_BYTES
        || !nestedQueries.tryCountBytes(query.tree, response.length)) {
      finishQuery(query, null);
    } else {
      query.response = response;
      sendResponseWhenCommitted(query);
    }
  }

  private void sendResponseWhenCommitted(IncomingQuery query) {
    if (query.response == null || !query.isConfirmed || !isOpen(query)) {
      return;
    }
    switch (query.tree.readSet.updateStatus()) {
      case COMMITTED -> finishQuery(query, query.response);
      case PENDING -> proposer.awaitProposals(() -> sendResponseWhenCommitted(query));
      case LOST -> finishQuery(query, null);
    }
  }

  private void refuseOverdueQueries() {
    while (!openQueries.isEmpty()) {
      IncomingQuery oldest = openQueries.get(openQueries.firstLongKey());
      if (term.loop.getNanoTime() - oldest.arrivalNanos < TIMEOUT_NANOS) {
        return;
      }
      finishQuery(oldest, null);
    }
  }

  private boolean isOpen(IncomingQuery query) {
    return openQueries.containsKey(query.deliveryId);
  }

  /** Sends {@code response}, or a refusal if it is null, unless the query has ended. */
  private void finishQuery(IncomingQuery query, byte @Nullable [] response) {
    if (openQueries.remove(query.deliveryId) != null) {
      queues.sendWithdrawal(query);
      queues.removeUnloggedInput(query);
      nestedQueries.closeTree(query.tree);
      query.link.send(new ChannelMessage.QueryAnswer(query.call.queryId(), response));
    }
  }
}
