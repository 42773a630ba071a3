package dev.leasehold.gateway.api;

import dev.leasehold.gateway.auth.Tokens;
import dev.leasehold.gateway.json.Arguments;
import dev.leasehold.gateway.json.JsonInput;
import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.ObjectIds;
import org.jspecify.annotations.Nullable;

/** A client's request to run a method or query. Construction validates it. */
public record InvocationRequest(
    String objectId,
    String method,
    Arguments arguments,
    @Nullable String callId,
    @Nullable String caller,
    long timeoutMillis) {
  private static final int MAX_METHOD_LENGTH = 256;
  private static final int MAX_TIMEOUT_MILLIS = 300_000;

  public InvocationRequest {
    validateObjectId(objectId);
    validateNames(method, callId, caller);
    if (timeoutMillis < 1 || timeoutMillis > MAX_TIMEOUT_MILLIS) {
      throw JsonInput.createError(
          "timeout (" + timeoutMillis + " ms) must be from 1 to " + MAX_TIMEOUT_MILLIS);
    }
  }

  public static void validateNames(
      String method, @Nullable String callId, @Nullable String caller) {
    validateName("method", method, MAX_METHOD_LENGTH);
    validateName("call ID", callId, CallIds.MAX_LENGTH);
    validateName("caller", caller, Tokens.MAX_SUBJECT_LENGTH);
  }

  static void validateObjectId(String objectId) {
    if (!ObjectIds.isValid(objectId)) {
      throw JsonInput.createError("the object ID must be " + ObjectIds.SYNTAX);
    }
  }

  /** UTF-8 cannot represent an unpaired surrogate, so two such call IDs would become the same. */
  private static void validateName(String description, @Nullable String value, int maxLength) {
    if (value == null) {
      return;
    }
    if (value.isEmpty() || value.length() > maxLength) {
      throw JsonInput.createError(
          description + " length (" + value.length() + ") must be from 1 to " + maxLength);
    }
    int index = 0;
    while (index < value.length()) {
      int codePoint = value.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw JsonInput.createError(description + " has an unpaired surrogate at index " + index);
      }
      index += Character.charCount(codePoint);
    }
  }
}
