package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.object.exchange.OperationId;
import dev.leasehold.object.schedule.SleepTable;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.index.IndexQuery;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.protocol.shard.TurnRecord;
import dev.leasehold.transport.ClusterRouter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@code ctx.find} operations of one registration. A logged handler's find is an entry of
 * its {@link SleepTable}, so every new owner asks again until a result is saved. That of an
 * unlogged query is lost with it.
 */
final class FindRunner {
  /** The {@link Input.FromQuery#deliveryId} of a result for a logged handler. */
  static final long LOGGED_DELIVERY_ID = 0;

  /** Exceeds the shard's wait for a build. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(7);

  private static final long RETRY_DELAY_NANOS = 100_000_000;
  private static final int MAX_OPEN_COUNT = 32;

  private final ShardRegistration registration;
  private final ClusterRouter router;
  private final TurnClock clock;
  private final ArrayDeque<Find> waiting = new ArrayDeque<>();

  /** Those whose result is in a mailbox, which a closed link empties. */
  private final Map<Operation, Find> answered = new LinkedHashMap<>();

  private int openCount;

  private record Operation(Activation activation, long handlerId, int index) {}

  private record Find(Operation operation, IndexQuery query, int linkNumber) {}

  FindRunner(ShardRegistration registration, ClusterRouter router, TurnClock clock) {
    this.registration = registration;
    this.router = router;
    this.clock = clock;
  }

  /** Asks once the current turn is committed, so that the result has all changes that led to it. */
  void beginFind(Activation activation, long handlerId, int operationIndex, IndexQuery query) {
    if (handlerId > 0) {
      activation
          .getLog()
          .getOrCreateSleeps()
          .addSleep(
              new SleepTable.Sleep(
                  handlerId, operationIndex, TurnRecord.NEVER_MILLIS, null, query));
    }
    Find find =
        new Find(
            new Operation(activation, handlerId, operationIndex),
            query,
            registration.getLinkNumber());
    router
        .getLoop()
        .execute(
            () -> {
              if (registration.isCommitted(registration.getLatestBatchNumber())) {
                queueFind(find);
              } else {
                registration.awaitCommit(() -> queueFind(find));
              }
            });
  }

  /** Asks again for the finds in the log of a new activation. */
  void resumeFinds(Activation activation) {
    if (activation.getLog().findEarliestSleep() != null) {
      for (SleepTable.Sleep sleep : activation.getLog().getOrCreateSleeps().listFinds()) {
        queueFind(
            new Find(
                new Operation(activation, sleep.handlerId(), sleep.operationIndex()),
                requireNonNull(sleep.query()),
                0));
      }
    }
  }

  /** Call it when the registration has attached again. */
  void repeatDiscardedFinds() {
    List<Find> discarded = List.copyOf(answered.values());
    answered.clear();
    discarded.forEach(this::queueFind);
  }

  /**
   * Call it in the turn that passes {@code result}, of {@link #LOGGED_DELIVERY_ID}, to its handler.
   */
  void consumeResult(Activation activation, ObjectMessage result) {
    OperationId operation =
        result instanceof ObjectMessage.Result page
            ? page.operation()
            : ((ObjectMessage.Rejection) result).operation();
    answered.remove(new Operation(activation, operation.handlerId(), operation.index()));
    SleepTable sleeps = activation.getLog().getOrCreateSleeps();
    SleepTable.Sleep sleep = sleeps.findSleep(operation.handlerId(), operation.index());
    if (sleep != null) {
      sleeps.removeSleep(sleep);
    }
  }

  private boolean isAwaited(Find find) {
    Operation operation = find.operation();
    // The handler IDs of unlogged queries repeat on the next link.
    return !operation.activation().isDiscarded()
        && (operation.handlerId() > 0 || find.linkNumber() == registration.getLinkNumber())
        && operation.activation().getScript().getAttachment(operation.handlerId()) != null;
  }

  private void queueFind(Find find) {
    waiting.addLast(find);
    sendRequests();
  }

  private void sendRequests() {
    while (openCount < MAX_OPEN_COUNT && !waiting.isEmpty()) {
      Find find = waiting.removeFirst();
      if (isAwaited(find)) {
        openCount++;
        router
            .sendShardRequest(
                registration.getShardId(),
                new ShardRequest.Find(find.query(), /* release= */ 0),
                REQUEST_TIMEOUT)
            .whenComplete((response, _) -> acceptResponse(find, response));
      }
    }
  }

  private void acceptResponse(Find find, @Nullable ShardResponse response) {
    openCount--;
    OperationId operation = new OperationId(find.operation().handlerId(), find.operation().index());
    switch (response) {
      case ShardResponse.IndexPage page ->
          deliverResult(
              find, new ObjectMessage.Result(operation, find.query().formatPage(page.entries())));
      case ShardResponse.IndexBuilding(String message) ->
          deliverResult(
              find,
              new ObjectMessage.Rejection(
                  operation,
                  new ObjectReply.Failure(
                      ErrorCode.UNAVAILABLE, message, IndexQuery.BUILDING_REASON, null)));
      // Like a call, a find waits for a shard that is down.
      case null, default -> router.getLoop().schedule(RETRY_DELAY_NANOS, () -> queueFind(find));
    }
    sendRequests();
  }

  private void deliverResult(Find find, ObjectMessage result) {
    if (!isAwaited(find)) {
      return;
    }
    Operation operation = find.operation();
    boolean isLogged = operation.handlerId() > 0;
    if (isLogged) {
      if (answered.size() >= MAX_OPEN_COUNT && Integer.bitCount(answered.size()) == 1) {
        answered.values().removeIf(earlier -> !isAwaited(earlier));
      }
      answered.put(operation, find);
    }
    clock.refresh();
    Activation activation = operation.activation();
    registration
        .getActivations()
        .addInput(
            activation,
            new Input.FromQuery(
                isLogged ? LOGGED_DELIVERY_ID : -operation.handlerId(),
                activation.objectId,
                result,
                clock.getNanoTime()));
  }
}
