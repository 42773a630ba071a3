package dev.leasehold.gateway.api;

import static java.util.Objects.requireNonNull;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.auth.Principal;
import dev.leasehold.gateway.forwarding.SessionRegistry;
import dev.leasehold.gateway.json.JsonInput;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Attaches a WebSocket to a session if its subject's type has session hooks. Requests wait while it
 * is not attached, so that none runs before {@code onConnect} or after {@code onDisconnect}.
 */
final class PlayerSession {
  private static final Pattern KEY = Pattern.compile("[\\w-]{1,64}");
  private static final int MAX_WAITING_BYTES = 2 << 20;
  private static final int REQUEST_OVERHEAD_BYTES = 4 << 10;

  private record WaitingRequest(
      int byteCount, int attemptCount, Runnable action, Consumer<ObjectReply.Failure> refusal) {}

  private final ObjectApi api;
  private final Runnable evictionAction;
  private final List<WaitingRequest> waitingRequests = new ArrayList<>(0);
  private int waitingBytes;
  private @Nullable String key;
  private SessionRegistry.@Nullable Attachment attachment;
  private boolean isClosed;

  /** The version of the settings under which the subject was found to need no session. */
  private long checkedSettingsVersion = -1;

  PlayerSession(ObjectApi api, Runnable evictionAction) {
    this.evictionAction = evictionAction;
    this.api = api;
  }

  /** Sets the client's name for the session, which counts only until the attachment begins. */
  void setKey(@Nullable String newKey) {
    if (newKey != null && !KEY.matcher(newKey).matches()) {
      throw JsonInput.createError("session must have 1 to 64 letters, digits, '_' or '-'");
    }
    key = newKey == null ? key : newKey;
  }

  @Nullable String getKey() {
    return key;
  }

  /**
   * Call it periodically too, because a new release may add the hooks. May throw an {@link
   * ApiException}.
   */
  void attachIfNeeded(Principal principal) {
    if (attachment == null && !isClosed && checkedSettingsVersion != api.getSettingsVersion()) {
      attachment = api.attachConnection(principal, key, this::completeAttempt);
      if (attachment != null) {
        attachment.setEvictionAction(evictionAction);
      }
      checkedSettingsVersion = api.getSettingsVersion();
    }
  }

  boolean hasAttachment() {
    return attachment != null;
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Returns whether a request may run now. If not, pass it to {@link #deferRequest}. */
  boolean admitRequest(Principal principal) {
    attachIfNeeded(principal);
    return attachment == null || attachment.admitRequest();
  }

  void deferRequest(int byteCount, Runnable action, Consumer<ObjectReply.Failure> refusal) {
    if (waitingBytes + byteCount > MAX_WAITING_BYTES) {
      throw new ApiException(
          ErrorCode.OVERLOADED, "too many requests wait for the session to start");
    }
    addRequest(
        new WaitingRequest(
            byteCount, requireNonNull(attachment).getAttemptCount(), action, refusal));
  }

  /** Refuses a signal that would wait in the half of the queue that is reserved for requests. */
  void requireSignalCapacity(int byteCount) {
    if (waitingBytes + byteCount > MAX_WAITING_BYTES / 2) {
      throw new ApiException(
          ErrorCode.OVERLOADED,
          "too many signals wait for the session to start",
          "rate_limited",
          null);
    }
  }

  private void addRequest(WaitingRequest request) {
    waitingBytes += request.byteCount() + REQUEST_OVERHEAD_BYTES;
    waitingRequests.add(request);
  }

  void close() {
    if (attachment != null && !isClosed) {
      attachment.close();
    }
    isClosed = true;
    waitingRequests.clear();
  }

  private void completeAttempt(ObjectReply.@Nullable Failure failure) {
    List<WaitingRequest> requests = List.copyOf(waitingRequests);
    waitingRequests.clear();
    waitingBytes = 0;
    for (WaitingRequest request : requests) {
      if (failure != null) {
        request.refusal().accept(failure);
      } else if (requireNonNull(attachment).admitsDeferredRequest(request.attemptCount())) {
        request.action().run();
      } else {
        addRequest(request);
      }
    }
  }
}
