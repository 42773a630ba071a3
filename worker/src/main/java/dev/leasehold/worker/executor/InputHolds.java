package dev.leasehold.worker.executor;

import dev.leasehold.object.exchange.ExchangeAgent;
import dev.leasehold.protocol.object.ObjectRequest;

/** Decides which inputs wait for a lock, a migration, a quarantine or a shard's outage. */
final class InputHolds {
  /**
   * A shard delivers a limited number of unconsumed responses, and the message that ends a lock may
   * wait behind them. So a locked object sends further ones to itself again.
   */
  private static final int MAX_LOCKED_RESPONSE_COUNT = 256;

  /** The shard's limit counts bytes too, so a larger response is never held. */
  private static final int MAX_LOCKED_RESPONSE_BYTES = 1024;

  private InputHolds() {}

  private static boolean runsScript(ObjectRequest request) {
    return request instanceof ObjectRequest.Invoke
        || request instanceof ObjectRequest.InvokeForGateway
        || request instanceof ObjectRequest.RetryDeadLetter;
  }

  static boolean mustHoldBack(Activation activation, Input input, ReleaseCache releases) {
    if (activation.isAwaitingShard()) {
      return !(input instanceof Input.FromClient call) || runsScript(call.request());
    }
    if (activation.isLocked()) {
      return mustWaitForLock(activation, input);
    }
    MigrationWait wait = activation.getMigrationWait();
    if (wait == null && activation.getBlockingFailure() == null) {
      return false;
    }
    return switch (input) {
      case Input.FromQuery query ->
          query.deliveryId() == FindRunner.LOGGED_DELIVERY_ID
              && activation.getBlockingFailure() != null;
      case Input.FromClient call ->
          wait != null
              && call.request() instanceof ObjectRequest.Invoke invoke
              && wait.holdsMethod(invoke.method());
      case Input.FromObject message ->
          switch (message.message()) {
            case ObjectMessage.Request request ->
                wait != null
                    && !request.isContinuation()
                    && !isAwaitedByOldHandler(request, releases)
                    && wait.holdRequest(message.sender(), request.method());
            case ObjectMessage.Result _, ObjectMessage.Rejection _ ->
                activation.isLogUnusable()
                    || (activation.getBlockingFailure() != null
                        && activation.hasSuspendedHandlers());
            case ObjectMessage.ExchangeMessage step ->
                activation.isLogUnusable() && !ExchangeAgent.isRefusable(step.step());
          };
    };
  }

  private static boolean mustWaitForLock(Activation activation, Input input) {
    return switch (input) {
      case Input.FromQuery _ -> true;
      case Input.FromClient call ->
          runsScript(call.request())
              || call.request() instanceof ObjectRequest.Edit
              || call.request() instanceof ObjectRequest.CancelHandler;
      case Input.FromObject message ->
          switch (message.message()) {
            case ObjectMessage.Request request when !request.isContinuation() -> true;
            // A service's response that is not held is taken, and its outcome is postponed.
            case ObjectMessage.Request _, ObjectMessage.Result _, ObjectMessage.Rejection _ ->
                activation.mailbox.getHeldCount() < MAX_LOCKED_RESPONSE_COUNT
                    && ObjectMessage.CODEC.encode(message.message()).length
                        <= MAX_LOCKED_RESPONSE_BYTES;
            case ObjectMessage.ExchangeMessage _ -> false;
          };
    };
  }

  /** Holding back such a call could deadlock, because a migration may wait for its caller. */
  private static boolean isAwaitedByOldHandler(
      ObjectMessage.Request request, ReleaseCache releases) {
    return request.operation() != null
        && request.chain().oldestReleaseNumber() < releases.getActiveNumber();
  }
}
