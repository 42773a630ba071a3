package dev.leasehold.object.audit;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;

/**
 * The result of checking custody over one consistent cut.
 *
 * @param itemCount the objects that have a holder
 * @param openExchangeCount exchanges in progress in the cut; the decided ones count as settled
 * @param balances the total of each currency
 * @param violations the first {@link AssetAudit#MAX_LISTED_VIOLATION_COUNT} of {@code
 *     violationCount}
 */
public record AuditReport(
    boolean ok,
    long objectCount,
    long itemCount,
    int openExchangeCount,
    Map<String, BigInteger> balances,
    long violationCount,
    List<Violation> violations) {
  /** {@code kind} is one of the names in admin/README.md. */
  public record Violation(String kind, String object, String message) {}
}
