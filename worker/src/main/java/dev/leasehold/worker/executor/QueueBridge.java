package dev.leasehold.worker.executor;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.object.exchange.OperationId;
import dev.leasehold.object.schedule.SleepTable;
import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.script.ServiceCall;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Sends the current turn's feed entries and service requests to their queue objects, and takes the
 * responses.
 */
final class QueueBridge {
  /** Its arguments are the request ID, the kind of outcome, and the outcome's fields. */
  static final String RESPOND = "leasehold:respond";

  private final RandomGenerator random;
  private final TurnClock clock;
  private final Turn turn;
  private final ReleaseCache releases;
  private final WorkerMetrics metrics;
  private final ExchangeBridge exchanges;
  private final BiConsumer<List<String>, ObjectMessage> sender;

  QueueBridge(
      RandomGenerator random,
      TurnClock clock,
      Turn turn,
      ReleaseCache releases,
      WorkerMetrics metrics,
      ExchangeBridge exchanges,
      BiConsumer<List<String>, ObjectMessage> sender) {
    this.random = random;
    this.clock = clock;
    this.turn = turn;
    this.releases = releases;
    this.metrics = metrics;
    this.exchanges = exchanges;
    this.sender = sender;
  }

  static Failure createTimeoutFailure(String requestId) {
    return new Failure(
        ErrorCode.OUTCOME_UNKNOWN,
        "The service did not answer request " + requestId + " within timeoutMs",
        "timeout",
        null);
  }

  /**
   * Returns {@code [restoreId, arguments, isDiskSpaceLow]}, which every function of a queue's
   * script takes.
   */
  static byte[] wrapArguments(Activation queue, byte[] arguments) {
    ByteArrayOutputStream json = new ByteArrayOutputStream(arguments.length + 32);
    json.writeBytes(("[" + queue.registration.getSettings().getRestoreId()).getBytes(UTF_8));
    if (arguments.length > 0) {
      json.write(',');
      json.writeBytes(arguments);
      if (queue.registration.queueLimits.isDiskSpaceLow()) {
        json.writeBytes(",true".getBytes(UTF_8));
      }
    }
    json.write(']');
    return json.toByteArray();
  }

  /**
   * Acts on the result of a queue's {@code append}: null, its lag in bytes, or an array with why it
   * is full.
   */
  void acceptAppendResult(byte @Nullable [] result) {
    if (result != null && result[0] == '[') {
      Activation feed = turn.getActivation();
      List<String> fields = StringArrays.parseJson(result);
      feed.registration.queueLimits.stopPublishers(
          feed, turn.resolveRoot(), fields.getFirst(), /* hasConsumer= */ fields.size() > 1);
    } else if (result != null && Character.isDigit(result[0])) {
      String feedId = turn.getActivation().objectId;
      metrics.recordFeedLag(
          feedId.substring(feedId.indexOf('/') + 1), Long.parseLong(new String(result, UTF_8)));
    }
  }

  boolean publishesLedger() {
    return releases.publishesLedger();
  }

  void publishEntry(String topic, String dataJson) {
    appendEntry(RuntimeTypes.FEED, topic, "\"data\":" + dataJson);
  }

  void publishToLedger(LedgerOrigin origin, String dataJson) {
    publishEntry(RuntimeTypes.LEDGER_TOPIC, origin.addFields(dataJson));
  }

  /** Requires {@link #publishesLedger}. */
  void publishBalanceChange(LedgerOrigin origin, String currency, long difference) {
    if (difference != 0) {
      publishToLedger(
          origin,
          "{\"kind\":\""
              + (difference > 0 ? "mint" : "burn")
              + "\",\"currency\":"
              + StringArrays.quoteString(currency)
              + ",\"amount\":"
              + Math.abs(difference)
              + "}");
    }
  }

  void sendRequest(long handlerId, int operationIndex, ServiceCall call) {
    turn.history.addAwaitedService(call.service(), call.method());
    long deadlineMillis = clock.getWallTimeMillis() + call.timeoutMillis();
    String requestId =
        appendEntry(
            RuntimeTypes.SERVICE,
            call.service(),
            "\"deadlineMs\":"
                + deadlineMillis
                + ",\"method\":"
                + StringArrays.quoteString(call.method())
                + ",\"args\":"
                + new String(call.arguments(), UTF_8));
    turn.getActivation()
        .getLog()
        .getOrCreateSleeps()
        .addSleep(new SleepTable.Sleep(handlerId, operationIndex, deadlineMillis, requestId));
  }

  /**
   * Returns false if the message is no service's response. Otherwise replies whether a handler was
   * waiting for it, and keeps it as a dead letter if none was.
   */
  boolean tryTakeResponse(
      String method,
      byte[] arguments,
      @Nullable String queueId,
      Chain chain,
      ReplyAddress replyAddress,
      HandlerRunner handlers) {
    if (!method.equals(RESPOND)
        || queueId == null
        || !queueId.startsWith(RuntimeTypes.SERVICE.name())) {
      return false;
    }
    List<String> fields = StringArrays.parseJson(arguments);
    SleepTable sleeps = turn.getActivation().getLog().getOrCreateSleeps();
    SleepTable.Sleep timeout = sleeps.findRequestTimeout(fields.getFirst());
    handlers.getReplies().sendResult(replyAddress, String.valueOf(timeout != null).getBytes(UTF_8));
    if (timeout == null) {
      handlers
          .getReplies()
          .sendFailure(
              new ReplyAddress.OneWay(queueId, arguments),
              method,
              chain.callId(),
              RequestFailures.createRefusal(
                  "no_waiter",
                  "No handler awaits the response of %s to request %s. It has timed out, was already answered or was undone by a restore, or its handler has ended"
                      .formatted(queueId, fields.getFirst())));
    } else {
      sleeps.removeSleep(timeout);
      settleOperation(
          new OperationId(timeout.handlerId(), timeout.operationIndex()), fields, queueId);
    }
    return true;
  }

  private void settleOperation(OperationId operation, List<String> fields, String queueId) {
    String value = fields.get(2);
    switch (fields.get(1)) {
      case "result" -> exchanges.resolveOperation(operation, value);
      case "refusal" ->
          exchanges.rejectOperation(
              operation,
              new Failure(
                  ErrorCode.REFUSED,
                  value,
                  value,
                  fields.get(3).isEmpty() ? null : fields.get(3).getBytes(UTF_8)));
      default ->
          exchanges.rejectOperation(
              operation,
              Failure.createScriptError("The handler of " + queueId + " failed: " + value));
    }
  }

  /** Returns the entry's ID. It is random, because a restore would make a counter repeat itself. */
  private String appendEntry(TypeManifest queueType, String queueName, String membersJson) {
    Activation activation = turn.getActivation();
    long timeMillis = clock.getWallTimeMillis();
    String id = CallIds.createUuidV7(timeMillis, random);
    String entry =
        "{\"id\":\""
            + id
            + "\",\"object\":"
            + StringArrays.quoteString(activation.objectId)
            + ",\"timeMs\":"
            + timeMillis
            + ","
            + membersJson
            + "}";
    int releaseNumber = activation.getReleaseNumber();
    // A chain of its own, so that no limit on the sender's chain can fail the append.
    Chain chain = Chain.createRoot(random, null, releaseNumber, CreatorTypes.NONE);
    sender.accept(
        List.of(queueType.name() + "/" + queueName),
        new ObjectMessage.Request(
            RuntimeTypes.APPEND,
            StringArrays.quoteString(entry).getBytes(UTF_8),
            null,
            false,
            releaseNumber,
            chain));
    return id;
  }
}
