package dev.leasehold.object.exchange;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.leasehold.protocol.asset.Move;
import dev.leasehold.protocol.asset.Transfer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The JSON values that exchanges pass to scripts. */
final class ExchangeJson {
  /** Keeps an entry of the ledger feed within the size limit of other entries. */
  private static final int MAX_ENTRY_LEG_COUNT = 200;

  private ExchangeJson() {}

  static String formatResult(
      ExchangeId id, List<DecidedMove> decidedMoves, List<Transfer> transfers) {
    List<DecidedMove> moves = new ArrayList<>(decidedMoves);
    moves.removeIf(decided -> decided.move().from() == null || decided.move().to() == null);
    return formatLegs(beginObject(id), moves, transfers);
  }

  /**
   * Describes a decided exchange without the legs' {@code data}; a large one in several entries.
   */
  static List<String> formatLedgerEntries(
      ExchangeId id, List<DecidedMove> decidedMoves, List<Transfer> decidedTransfers) {
    List<DecidedMove> moves = new ArrayList<>();
    for (DecidedMove decided : decidedMoves) {
      Move move = decided.move();
      if (move.from() != null || move.to() != null) {
        moves.add(
            new DecidedMove(
                new Move(move.item(), move.from(), move.to(), null), decided.moveCount()));
      }
    }
    List<Transfer> transfers =
        decidedTransfers.stream()
            .map(leg -> new Transfer(leg.currency(), leg.amount(), leg.from(), leg.to(), null))
            .toList();
    List<String> entries = new ArrayList<>();
    for (int start = 0;
        start < Math.max(moves.size(), transfers.size());
        start += MAX_ENTRY_LEG_COUNT) {
      entries.add(
          formatLegs(
              beginObject(id).append(",\"kind\":\"exchange\""),
              getEntryLegs(moves, start),
              getEntryLegs(transfers, start)));
    }
    return entries;
  }

  private static <T> List<T> getEntryLegs(List<T> legs, int start) {
    return legs.subList(
        Math.min(start, legs.size()), Math.min(start + MAX_ENTRY_LEG_COUNT, legs.size()));
  }

  private static String formatLegs(
      StringBuilder json, List<DecidedMove> moves, List<Transfer> transfers) {
    json.append(",\"moves\":[");
    for (int index = 0; index < moves.size(); index++) {
      appendMove(json.append(index == 0 ? "{" : ",{"), moves.get(index)).append('}');
    }
    json.append("],\"transfers\":[");
    for (int index = 0; index < transfers.size(); index++) {
      appendTransfer(json.append(index == 0 ? "{" : ",{"), transfers.get(index)).append('}');
    }
    return json.append("]}").toString();
  }

  static String formatLeg(ExchangeId id, Move move) {
    return appendMove(beginLeg(id), move).append('}').toString();
  }

  static String formatLeg(ExchangeId id, DecidedMove move) {
    return appendMove(beginLeg(id), move).append('}').toString();
  }

  static String formatLeg(ExchangeId id, Transfer transfer) {
    return appendTransfer(beginLeg(id), transfer).append('}').toString();
  }

  static String formatString(String value) {
    return appendString(new StringBuilder(), value).toString();
  }

  private static StringBuilder beginObject(ExchangeId id) {
    return appendString(new StringBuilder(256).append("{\"exchangeId\":"), id.toString());
  }

  private static StringBuilder beginLeg(ExchangeId id) {
    return appendString(beginObject(id).append(",\"initiator\":"), id.initiator()).append(',');
  }

  private static StringBuilder appendMove(StringBuilder json, DecidedMove decided) {
    return appendMove(json, decided.move()).append(",\"moveCount\":").append(decided.moveCount());
  }

  private static StringBuilder appendMove(StringBuilder json, Move move) {
    appendString(json.append("\"item\":"), move.item());
    return appendCommonFields(json, move.from(), move.to(), move.dataJson());
  }

  private static StringBuilder appendTransfer(StringBuilder json, Transfer transfer) {
    appendString(json.append("\"currency\":"), transfer.currency())
        .append(",\"amount\":")
        .append(transfer.amount());
    return appendCommonFields(json, transfer.from(), transfer.to(), transfer.dataJson());
  }

  private static StringBuilder appendCommonFields(
      StringBuilder json, @Nullable String from, @Nullable String to, @Nullable String dataJson) {
    appendString(json.append(",\"from\":"), from);
    appendString(json.append(",\"to\":"), to);
    return dataJson == null ? json : json.append(",\"data\":").append(dataJson);
  }

  private static StringBuilder appendString(StringBuilder json, @Nullable String value) {
    if (value == null) {
      return json.append("null");
    }
    JsonStringEncoder.getInstance().quoteAsString(value, json.append('"'));
    return json.append('"');
  }
}
