package dev.leasehold.object.exchange;

import dev.leasehold.protocol.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * Why an exchange, creation or destruction did not happen.
 *
 * @param reason set if {@code code} is {@link ErrorCode#REFUSED}
 */
public record Failure(
    ErrorCode code, @Nullable String reason, String message, @Nullable String detailsJson) {
  /** What {@link ExchangeHost#runHook} returns for a hook that returned {@code false}. */
  public static final Failure HOOK_RETURNED_FALSE =
      new Failure(ErrorCode.REFUSED, "rejected", "it returned false", null);
}
