package dev.leasehold.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.forwarding.Call;
import dev.leasehold.gateway.forwarding.Subscription;
import dev.leasehold.gateway.json.Arguments;
import dev.leasehold.gateway.json.JsonInput;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The members of one WebSocket request. It keeps the ID even if the rest is malformed. */
final class WebSocketRequest {
  private static final byte[] NULL_JSON = "null".getBytes(UTF_8);
  private static final int MAX_ID_LENGTH = 128;

  @Nullable String operation;
  @Nullable String objectId;
  @Nullable String token;
  @Nullable String sessionKey;
  boolean acceptsParts;
  boolean acceptsBatches;
  long afterNumber = Subscription.FROM_NOW;

  private byte @Nullable [] idJson;
  private @Nullable String method;
  private @Nullable String view;
  @Nullable String signal;
  private byte @Nullable [] watchIdJson;
  private @Nullable String callId;
  private @Nullable String caller;
  private Arguments arguments = Arguments.EMPTY;
  private long timeoutMillis = Call.DEFAULT_TIMEOUT_MILLIS;

  /** Reads {@code message}, or throws an {@link ApiException}. */
  void parseMessage(byte[] message) {
    try {
      JsonInput.parseDocument(message, parser -> readMembers(parser, message));
    } catch (ApiException error) {
      if (idJson == null) {
        recoverId(message);
      }
      throw error;
    }
    if (idJson == null && !isSignal()) {
      throw JsonInput.createError("id is required");
    }
  }

  byte[] getIdJson() {
    return idJson == null ? NULL_JSON : idJson;
  }

  InvocationRequest toInvocation() {
    return new InvocationRequest(
        requireMember("object", objectId),
        requireMember("method", method),
        arguments,
        callId,
        caller,
        timeoutMillis);
  }

  /** The invocation's method is the view. */
  InvocationRequest toViewInvocation() {
    return new InvocationRequest(
        requireMember("object", objectId),
        requireMember("view", view),
        arguments,
        null,
        caller,
        timeoutMillis);
  }

  boolean isSignal() {
    return "signal".equals(operation);
  }

  /** The invocation's method is the signal. */
  InvocationRequest toSignalInvocation() {
    return new InvocationRequest(
        requireMember("object", objectId),
        requireMember("signal", signal),
        arguments,
        null,
        caller,
        timeoutMillis);
  }

  byte[] requireWatchIdJson() {
    return requireMember("watch", watchIdJson);
  }

  static <T> T requireMember(String name, @Nullable T value) {
    if (value == null) {
      throw JsonInput.createError(name + " is required");
    }
    return value;
  }

  private WebSocketRequest readMembers(JsonParser parser, byte[] message) throws IOException {
    if (!parser.isExpectedStartObjectToken()) {
      throw JsonInput.createError("a request must be a JSON object");
    }
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      // Many serializers write an unset field as null.
      if (parser.nextToken() == JsonToken.VALUE_NULL && !name.equals("args")) {
        continue;
      }
      switch (name) {
        case "id" -> idJson = readId(parser, message);
        case "op" -> operation = readString(parser);
        case "object" -> objectId = readString(parser);
        case "method" -> method = readString(parser);
        case "view" -> view = readString(parser);
        case "signal" -> signal = readString(parser);
        case "watch" -> watchIdJson = readId(parser, message);
        case "args" -> arguments = Arguments.readMember(parser, message);
        case "callId" -> callId = readString(parser);
        case "caller" -> caller = readString(parser);
        case "timeoutMs" -> timeoutMillis = readInteger(parser);
        case "after" -> afterNumber = readInteger(parser);
        case "session" -> sessionKey = readString(parser);
        case "token" -> token = readString(parser);
        case "acceptsParts" -> acceptsParts = parser.currentToken() == JsonToken.VALUE_TRUE;
        case "acceptsBatches" -> acceptsBatches = parser.currentToken() == JsonToken.VALUE_TRUE;
        default -> parser.skipChildren();
      }
    }
    return this;
  }

  /**
   * Looks for an ID after the invalid member, so that the client can match the error to its
   * request.
   */
  private void recoverId(byte[] message) {
    JsonInput.parseDocument(
        message,
        parser -> {
          if (!parser.isExpectedStartObjectToken()) {
            return parser.skipChildren();
          }
          for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            parser.nextToken();
            if (name.equals("id")) {
              idJson = readId(parser, message);
            }
            parser.skipChildren();
          }
          return parser;
        });
  }

  private static byte[] readId(JsonParser parser, byte[] message) throws IOException {
    JsonToken token = parser.currentToken();
    if (!(token.isNumeric() || token == JsonToken.VALUE_STRING)
        || parser.getTextLength() > MAX_ID_LENGTH) {
      throw JsonInput.createError(
          parser.currentName()
              + " must be a number or a string of at most "
              + MAX_ID_LENGTH
              + " characters");
    }
    return Arrays.copyOfRange(
        message,
        (int) parser.currentTokenLocation().getByteOffset(),
        (int) parser.currentLocation().getByteOffset());
  }

  private static String readString(JsonParser parser) throws IOException {
    if (parser.currentToken() != JsonToken.VALUE_STRING) {
      throw JsonInput.createError(parser.currentName() + " must be a string");
    }
    return parser.getText();
  }

  private static long readInteger(JsonParser parser) throws IOException {
    if (parser.currentToken() != JsonToken.VALUE_NUMBER_INT) {
      throw JsonInput.createError(parser.currentName() + " must be an integer");
    }
    return parser.getLongValue();
  }
}
