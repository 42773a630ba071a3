package dev.leasehold.worker.executor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.leasehold.object.log.ObjectDescription;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.asset.Legs;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.script.StateTooLargeException;
import dev.leasehold.script.SuspendedHandler;
import dev.leasehold.script.state.InvalidValueException;
import dev.leasehold.script.state.VolatileState;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Inspects and repairs one object. These requests also work while its scripts cannot run. */
final class OperatorRequests {
  private static final JsonFactory JSON = new JsonFactory();
  private static final byte[] JSON_NULL = "null".getBytes(UTF_8);

  // A result passes through the shard's leader as one message.
  private static final int MAX_RESULT_BYTES = 64 << 20;
  private static final int TRUNCATED_LIST_LENGTH = 1_000;

  private interface JsonContent {
    void write(JsonGenerator json) throws IOException;
  }

  private final String workerName;
  private final HandlerRunner handlers;

  OperatorRequests(String workerName, HandlerRunner handlers) {
    this.workerName = workerName;
    this.handlers = handlers;
  }

  void runRequest(Activation activation, ObjectRequest request, ReplyAddress replyAddress) {
    if (request instanceof ObjectRequest.Restore(Legs legs)
        && replyAddress instanceof ReplyAddress.ClientCall(CallKey key)) {
      handlers.getExchangeHost().getRestorationHost().startRestoration(key, legs);
      return;
    }
    Failure failure = null;
    byte[] result = JSON_NULL;
    if (activation.isLogUnusable()) {
      failure =
          Failure.createScriptError(
              "The log of "
                  + activation.objectId
                  + " cannot be read; the log file of "
                  + workerName
                  + " has the cause");
    } else if (!activation.exists()) {
      failure = RequestFailures.createMissingObject(activation);
    } else {
      switch (request) {
        case ObjectRequest.Inspect _ -> result = describeObject(activation);
        case ObjectRequest.ListHandlers _ ->
            result = encodeJson(json -> writeHandlers(activation, json));
        case ObjectRequest.Edit edit -> failure = editState(activation, edit);
        case ObjectRequest.CancelHandler cancel
            when cancel.handlerId() <= 0
                || activation.getScript().getAttachment(cancel.handlerId()) == null ->
            failure =
                RequestFailures.createNotFound(
                    activation.objectId + " has no suspended handler " + cancel.handlerId());
        case ObjectRequest.CancelHandler cancel ->
            result =
                ("{\"outcome\":\"" + cancelHandler(activation, cancel) + "\"}").getBytes(UTF_8);
        case ObjectRequest.Invoke _,
            ObjectRequest.InvokeForGateway _,
            ObjectRequest.Restore _,
            ObjectRequest.RetryDeadLetter _ ->
            throw new IllegalArgumentException("request runs a script: " + request);
      }
    }
    if (result.length > MAX_RESULT_BYTES) {
      failure =
          new Failure(
              ErrorCode.TOO_LARGE,
              "The description of %s has %d bytes; the limit is %d"
                  .formatted(activation.objectId, result.length, MAX_RESULT_BYTES));
    }
    if (failure == null) {
      handlers.getReplies().sendResult(replyAddress, result);
    } else {
      handlers.getReplies().sendFailure(replyAddress, "", null, failure);
    }
  }

  private @Nullable Failure editState(Activation activation, ObjectRequest.Edit edit) {
    if (edit.expectedVersion() != activation.getLog().getVersion()) {
      return RequestFailures.createRefusal(
          "version_mismatch",
          "%s is at version %d, not at the expected version %d"
              .formatted(
                  activation.objectId, activation.getLog().getVersion(), edit.expectedVersion()));
    }
    // A suspended handler would keep references into the replaced state, and change only those.
    if (activation.hasSuspendedHandlers()) {
      return RequestFailures.createRefusal(
          "handlers_suspended",
          activation.objectId
              + " has suspended handlers; wait for them, or end them with 'handlers cancel --force', before editing its state");
    }
    int previousVersion = activation.getScript().getStateVersion();
    try {
      handlers.replaceState(edit.state(), selectStateVersion(activation, edit.stateVersion()));
    } catch (StateTooLargeException error) {
      return new Failure(ErrorCode.TOO_LARGE, String.valueOf(error.getMessage()));
    } catch (IllegalArgumentException error) {
      return new Failure(ErrorCode.INVALID_REQUEST, String.valueOf(error.getMessage()), null, null);
    }
    activation.markStateReplaced(previousVersion);
    return null;
  }

  /**
   * Throws {@link IllegalArgumentException} if {@code requestedVersion} is unknown, or is 0 and
   * ambiguous.
   */
  private static int selectStateVersion(Activation activation, int requestedVersion) {
    int storedVersion = activation.getScript().getStateVersion();
    TypeBinding type = activation.getType();
    int typeVersion = type == null ? storedVersion : type.manifest.stateVersion();
    if (requestedVersion == 0 && storedVersion > typeVersion) {
      throw new IllegalArgumentException(
          "%s has stateVersion %d and its type has %d; give that of the new state with --state-version"
              .formatted(activation.objectId, storedVersion, typeVersion));
    }
    int maxVersion = Math.max(storedVersion, typeVersion);
    if (requestedVersion > maxVersion) {
      throw new IllegalArgumentException(
          "stateVersion (%d) must be at most %d".formatted(requestedVersion, maxVersion));
    }
    return requestedVersion == 0 ? storedVersion : requestedVersion;
  }

  /** Returns the {@code outcome} of {@link ObjectRequest.CancelHandler}. */
  private String cancelHandler(Activation activation, ObjectRequest.CancelHandler request) {
    activation.mailbox.restoreHeld();
    if (request.isForced() || !activation.canResumeHandlers()) {
      handlers.terminateHandler(
          request.handlerId(), Failure.createScriptError("An operator terminated the handler"));
      return "terminated";
    }
    return handlers.cancelHandler(request.handlerId()) ? "rejected" : "pending";
  }

  private byte[] describeObject(Activation activation) {
    byte[] description = encodeJson(json -> writeObject(activation, Integer.MAX_VALUE, json));
    return description.length <= MAX_RESULT_BYTES
        ? description
        : encodeJson(json -> writeObject(activation, TRUNCATED_LIST_LENGTH, json));
  }

  private void writeObject(Activation activation, int maxListLength, JsonGenerator json)
      throws IOException {
    json.writeStartObject();
    json.writeStringField("id", activation.objectId);
    json.writeNumberField("version", activation.getLog().getVersion());
    json.writeNumberField("epoch", activation.epoch);
    json.writeStringField("worker", workerName);
    json.writeNumberField("release", activation.getReleaseNumber());
    json.writeNumberField("tickNumber", activation.getTickNumber());
    json.writeBooleanField("ticking", activation.isTicking());
    ObjectDescription.writeFields(activation.getLog(), maxListLength, json);
    writeVolatileState(activation, json);
    if (activation.getBlockingFailure() != null) {
      json.writeStringField("blockedReason", activation.getBlockingFailure().message());
    }
    json.writeEndObject();
  }

  private static void writeVolatileState(Activation activation, JsonGenerator json)
      throws IOException {
    if (activation.volatileObject != null && activation.volatileObject.stateVersion != 0) {
      try {
        byte[] state = activation.getScript().getVolatileState().toJson(VolatileState.MAX_BYTES);
        json.writeFieldName("volatile");
        json.writeRawValue(new String(state, UTF_8));
      } catch (InvalidValueException error) {
        json.writeStringField("volatileOmittedReason", error.prependPath("volatile").getMessage());
      }
    }
  }

  private static void writeHandlers(Activation activation, JsonGenerator json) throws IOException {
    json.writeStartArray();
    for (SuspendedHandler handler : activation.getScript().listHandlers()) {
      json.writeStartObject();
      json.writeNumberField("handlerId", handler.id());
      json.writeStringField("method", handler.invocation().name());
      json.writeNumberField("release", handler.release());
      json.writeStringField("caller", handler.invocation().caller());
      json.writeStringField("callId", handler.invocation().callId());
      json.writeNumberField(
          "startTimeMillis", HandlerContext.CODEC.decode(handler.attachment()).startTimeMillis());
      json.writeNumberField("turnCount", handler.stepCount());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static byte[] encodeJson(JsonContent content) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator json = JSON.createGenerator(output)) {
      content.write(json);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    return output.toByteArray();
  }
}
