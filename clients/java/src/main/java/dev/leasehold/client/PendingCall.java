package dev.leasehold.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.math.BigDecimal;
import java.security.SecureRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A call from its submission to its final outcome, across attempts. */
final class PendingCall {
  private static final int MAX_ARGUMENT_BYTES = 1 << 20;
  private static final int MAX_NAME_LENGTH = 1024;
  private static final Pattern LARGE_INTEGER = Pattern.compile("(?<![\\d.])\\d{16}");
  private static final SecureRandom RANDOM = new SecureRandom();

  final CompletableFuture<CallResult> outcome = new CompletableFuture<>();

  /** Whether the application chose the call ID, so that others may have sent it too. */
  final boolean isSuppliedId;

  /** Whether an attempt on the current connection has no response yet. */
  boolean inFlight;

  /** Whether a finished attempt may have been executed. */
  boolean possiblyExecuted;

  ErrorCode lastErrorCode = ErrorCode.UNAVAILABLE;
  @Nullable String lastErrorMessage;

  private final ObjectNode request;
  private @Nullable String callId;
  private boolean mayReplaceCallId;

  /**
   * Serializes the call, so that later changes to {@code arguments} do not affect a retry. Sizes
   * are checked here because the server closes the connection on an oversized message.
   */
  PendingCall(String objectId, String method, @Nullable Object arguments, CallOptions options) {
    callId = options.callId();
    isSuppliedId = callId != null;
    mayReplaceCallId = !isSuppliedId;
    for (String name : new String[] {objectId, method, "" + callId, "" + options.caller()}) {
      if (!canSendName(name)) {
        throw createError(
            ErrorCode.INVALID_REQUEST,
            "objectId, method, callId or caller is too long or has an unpaired surrogate");
      }
    }
    request = Json.createRequest("call").put("object", objectId).put("method", method);
    if (options.caller() != null) {
      request.put("caller", options.caller());
    }
    if (arguments != null) {
      request.putRawValue("args", new RawValue(serializeArguments(arguments)));
    }
  }

  /**
   * Returns a request without a call ID, which has {@code name} as the member {@code nameMember}.
   */
  static ObjectNode createRequest(
      String operation,
      String objectId,
      String nameMember,
      String name,
      @Nullable Object arguments,
      @Nullable String caller) {
    CallOptions options =
        caller == null ? CallOptions.DEFAULTS : CallOptions.DEFAULTS.withCaller(caller);
    ObjectNode request = new PendingCall(objectId, name, arguments, options).request;
    request.remove("method");
    return request.put("op", operation).put(nameMember, name);
  }

  /** Returns false if a request with {@code name} could end the connection. */
  static boolean canSendName(String name) {
    return name.length() <= MAX_NAME_LENGTH && UTF_8.newEncoder().canEncode(name);
  }

  /** Returns the next attempt's request. The first attempt fixes the call ID. */
  ObjectNode startAttempt(long serverTimeMillis) {
    if (callId == null) {
      callId = generateUuidV7(serverTimeMillis);
    }
    inFlight = true;
    return request.put("callId", callId);
  }

  @Nullable String getCallId() {
    return callId;
  }

  /** Returns a key that is equal for a call and its repetitions by the application. */
  String getKey() {
    return request.path("object").asText() + " " + callId;
  }

  /**
   * Makes the next attempt generate a new ID, once, and only if no attempt can have used the
   * generated one.
   */
  boolean tryDiscardCallId() {
    if (!mayReplaceCallId || possiblyExecuted) {
      return false;
    }
    mayReplaceCallId = false;
    callId = null;
    return true;
  }

  /** Fails the call with {@code code}, unless that would wrongly claim it was not executed. */
  void abandon(ErrorCode code, String message) {
    boolean isUnknown = inFlight || possiblyExecuted || (isSuppliedId && code.isRetryable());
    outcome.completeExceptionally(
        createError(isUnknown ? ErrorCode.OUTCOME_UNKNOWN : code, message));
  }

  private String serializeArguments(Object arguments) {
    byte[] json = Json.serializeArguments(arguments);
    if (json.length > MAX_ARGUMENT_BYTES) {
      throw createError(
          ErrorCode.TOO_LARGE,
          "arguments (%d bytes) exceed %d bytes".formatted(json.length, MAX_ARGUMENT_BYTES));
    }
    String text = new String(json, UTF_8);
    if (LARGE_INTEGER.matcher(text).find()) {
      try {
        requireExactIntegers(Json.parseText(text));
      } catch (JsonProcessingException e) {
        throw createError(
            ErrorCode.INVALID_REQUEST, "arguments are not valid JSON: " + e.getOriginalMessage());
      }
    }
    return text;
  }

  /** The server cannot tell some of these integers from a double as JavaScript prints it. */
  private void requireExactIntegers(JsonNode value) {
    if (value.isIntegralNumber()
        && Double.isFinite(value.doubleValue())
        && new BigDecimal(value.doubleValue()).compareTo(value.decimalValue()) != 0) {
      throw createError(
          ErrorCode.INVALID_REQUEST,
          "the integer " + value + " would be rounded to a double; send it as a string");
    }
    value.forEach(this::requireExactIntegers);
  }

  private LeaseholdException createError(ErrorCode code, String message) {
    return new LeaseholdException(
        code, "", message, callId, /* isRetrySafe= */ false, isSuppliedId);
  }

  private static String generateUuidV7(long timestampMillis) {
    long high = (timestampMillis << 16) | 0x7000 | RANDOM.nextInt(0x1000);
    long low = (RANDOM.nextLong() >>> 2) | Long.MIN_VALUE;
    return new UUID(high, low).toString();
  }
}
