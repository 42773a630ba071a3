package dev.leasehold.client;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/** A call that a game rule or an exchange refused. */
public final class RefusedException extends LeaseholdException {
  private static final long serialVersionUID = 1;

  private final transient JsonNode details;

  RefusedException(
      String message,
      @Nullable String callId,
      String reason,
      JsonNode details,
      boolean isRetrySafe,
      boolean isSuppliedId) {
    super(ErrorCode.REFUSED, reason, message, callId, isRetrySafe, isSuppliedId);

    this.details = details;
  }

  /**
   * Creates the refusal for a {@link ServiceHandler} to throw. Jackson serializes {@code details}.
   */
  public RefusedException(String reason, @Nullable Object details) {
    this(
        "refused: " + reason,
        null,
        reason,
        details == null ? Json.MAPPER.missingNode() : Json.MAPPER.valueToTree(details),
        /* isRetrySafe= */ false,
        /* isSuppliedId= */ false);
  }

  /** Returns the second argument of {@code refuse}; a missing node if there was none. */
  public JsonNode getDetails() {
    return details;
  }
}
