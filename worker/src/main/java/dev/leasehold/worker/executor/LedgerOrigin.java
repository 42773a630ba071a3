package dev.leasehold.worker.executor;

import dev.leasehold.protocol.ObjectIds;
import org.jspecify.annotations.Nullable;

/**
 * What has caused an entry of the ledger feed.
 *
 * @param method as {@code type.function}; null if the handler has ended
 * @param caller the handler's {@code ctx.caller}
 * @param callId that of the client's call from which the handler descends
 */
record LedgerOrigin(
    @Nullable String method, @Nullable String caller, @Nullable String callId, int release) {
  static LedgerOrigin describeHandler(
      String objectId, HandlerContext handler, @Nullable String caller) {
    return new LedgerOrigin(
        ObjectIds.getType(objectId) + "." + handler.method(),
        caller,
        handler.chain().callId(),
        handler.releaseNumber());
  }

  /** Returns the JSON object {@code dataJson} with these fields. */
  String addFields(String dataJson) {
    return dataJson.substring(0, dataJson.length() - 1)
        + ",\"method\":"
        + quoteOrNull(method)
        + ",\"caller\":"
        + quoteOrNull(caller)
        + ",\"callId\":"
        + quoteOrNull(callId)
        + ",\"release\":"
        + release
        + "}";
  }

  private static String quoteOrNull(@Nullable String text) {
    return text == null ? "null" : StringArrays.quoteString(text);
  }
}
