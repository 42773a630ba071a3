package dev.leasehold.object.exchange;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.asset.ObjectLeg;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The results of an exchange's calls, which arrive with the votes. */
final class CallResults {
  private static final int MAX_TOTAL_BYTES = 1 << 20;
  private static final byte[] NO_RESULTS = {};

  private CallResults() {}

  /** Returns a refusal if {@code vote} takes the results of {@code exchange} past their limit. */
  static @Nullable Failure checkTotalSize(
      Exchange exchange, String sender, ExchangeMessage.Reserved vote) {
    if (vote.callResult() == null) {
      return null;
    }
    int byteCount = vote.callResult().length;
    for (ExchangeMessage.Reserved earlier : exchange.votes.values()) {
      byteCount += earlier.callResult() == null ? 0 : earlier.callResult().length;
    }
    if (byteCount <= MAX_TOTAL_BYTES) {
      return null;
    }
    ObjectLeg.Call call =
        exchange.legs.listCalls().stream()
            .filter(leg -> leg.item().equals(sender))
            .findFirst()
            .orElseThrow();
    return Refusals.invalidMove(
        sender,
        "%s takes the results to %d bytes; the limit is %d"
            .formatted(call.describe(), byteCount, MAX_TOTAL_BYTES));
  }

  /** Returns the argument of {@link ExchangeHost#runCommit}. Requires all votes. */
  static byte[] joinResults(Exchange exchange) {
    List<ObjectLeg.Call> calls = exchange.legs.listCalls();
    if (calls.isEmpty()) {
      return NO_RESULTS;
    }
    ByteWriter json = new ByteWriter();
    for (ObjectLeg.Call call : calls) {
      byte[] result = requireNonNull(requireNonNull(exchange.votes.get(call.item())).callResult());
      json.writeByte(json.size() == 0 ? '[' : ',');
      json.writeRaw(result, 0, result.length);
    }
    json.writeByte(']');
    return json.toByteArray();
  }
}
