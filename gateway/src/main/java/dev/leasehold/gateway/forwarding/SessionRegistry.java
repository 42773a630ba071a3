package dev.leasehold.gateway.forwarding;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.json.JsonOutput;
import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.transport.EventLoop;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Attaches the player connections of one loop to their sessions, through an object of type {@link
 * RuntimeTypes#GATEWAY}. One renewal a second keeps all of them attached. If that object has
 * expired, because this gateway was paused or cut off, or if its shard is down, a new one attaches
 * them again.
 */
public final class SessionRegistry {
  private static final long RENEWAL_INTERVAL_NANOS = 1_000_000_000L;
  private static final long MIN_RETRY_DELAY_NANOS = 100_000_000L;

  /** A session outlasts the latest renewal by 15 s, which leaves 5 s for a request to arrive. */
  private static final long RENEWAL_VALIDITY_NANOS = 10_000_000_000L;

  /** How long requests wait for an earlier session hook of their subject before they fail. */
  private static final long HOOK_TIMEOUT_NANOS = Call.DEFAULT_TIMEOUT_MILLIS * 1_000_000L;

  private static final long MIN_POLL_NANOS = 20_000_000L;

  private static final int MAX_CONNECTIONS_PER_SUBJECT = 16;

  /** An object that refuses sessions is asked again after 1 s, doubling this many times. */
  private static final int MAX_REFUSAL_DOUBLINGS = 5;

  private static final int MAX_OBJECT_ID_ATTEMPTS = 256;
  private static final String CALLER = "leasehold:gateway";

  private final EventLoop loop;
  private final LongSupplier clockMillis;
  private final Forwarder forwarder;
  private final RandomGenerator random;

  /** Includes the closed connections that the gateway object may still list. */
  private final Set<Attachment> attachments = new LinkedHashSet<>();

  private final Map<String, Integer> countsBySubject = new HashMap<>();

  /** The gateway object; null while there is none. */
  private @Nullable String objectId;

  /** When {@link #objectId} was chosen, or its latest successful renewal was first sent. */
  private long renewalNanos;

  public SessionRegistry(
      EventLoop loop, LongSupplier clockMillis, Forwarder forwarder, RandomGenerator random) {
    this.loop = loop;
    this.clockMillis = clockMillis;
    this.forwarder = forwarder;
    this.random = random;
  }

  /**
   * Begins to attach a connection, or throws an {@link ApiException}.
   *
   * @param sessionKey null for a session that cannot be resumed
   * @param listener gets the retryable failure of each attempt, and null whenever the subject's
   *     object has accepted or refused the connection; never before this method has returned
   */
  public Attachment attachConnection(
      String subject,
      @Nullable String sessionKey,
      Consumer<ObjectReply.@Nullable Failure> listener) {
    // An evicted connection counts until the gateway object has detached it.
    int count = countsBySubject.getOrDefault(subject, 0);
    if (count >= 2 * MAX_CONNECTIONS_PER_SUBJECT
        || (count >= MAX_CONNECTIONS_PER_SUBJECT && !tryEvictConnection(subject, sessionKey))) {
      throw new ApiException(
          ErrorCode.OVERLOADED,
          subject + " has too many connections to this gateway",
          "too_many_sessions",
          null);
    }
    Attachment attachment =
        new Attachment(subject, sessionKey == null ? createId() : sessionKey, listener);
    attachments.add(attachment);
    countsBySubject.merge(subject, 1, Integer::sum);
    loop.execute(attachment::sendOpen);
    return attachment;
  }

  /** Closes the oldest connection of a session, which its client has probably lost. */
  private boolean tryEvictConnection(String subject, @Nullable String sessionKey) {
    for (Attachment attachment : attachments) {
      if (!attachment.isClosed
          && attachment.sessionKey.equals(sessionKey)
          && attachment.subject.equals(subject)
          && attachment.evictionAction != null) {
        attachment.evictionAction.run();
        return true;
      }
    }
    return false;
  }

  private String getOrCreateObjectId() {
    if (objectId == null) {
      // A reachable shard may have a small part of the hashes.
      int remainingCount = MAX_OBJECT_ID_ATTEMPTS;
      do {
        objectId = RuntimeTypes.GATEWAY.name() + "/" + createId();
      } while (forwarder.isOnFailedShard(objectId) && --remainingCount > 0);
      renewalNanos = loop.getNanoTime();
      scheduleRenewal(objectId);
    }
    return objectId;
  }

  private void scheduleRenewal(String target) {
    loop.schedule(
        RENEWAL_INTERVAL_NANOS,
        () -> {
          if (attachments.isEmpty()) {
            abandonObject(target);
          } else {
            long sendNanos = loop.getNanoTime();
            sendUntilAnswered(
                createCall(target, "renew"),
                _ -> {},
                _ -> {
                  renewalNanos = sendNanos;
                  scheduleRenewal(target);
                });
          }
        });
  }

  /** Lets {@code target} expire, and attaches the open connections through another object. */
  private void abandonObject(String target) {
    if (target.equals(objectId)) {
      objectId = null;
      List.copyOf(attachments)
          .forEach(attachment -> attachment.scheduleOpen(drawRetryDelayNanos()));
    }
  }

  private Call createCall(String target, String method, String... arguments) {
    byte[] json =
        Arrays.stream(arguments)
            .map(text -> new String(JsonOutput.quoteString(text), UTF_8))
            .collect(Collectors.joining(",", "[", "]"))
            .getBytes(UTF_8);
    // Shedding these calls would end the sessions of connected players.
    return new Call(
        target,
        new CallKey(CALLER, createId()),
        0,
        new ObjectRequest.InvokeForGateway(method, false, json, null),
        Call.DEFAULT_TIMEOUT_MILLIS,
        _ -> CallPlan.allow(GatewayMessage.CallMode.CREATE));
  }

  /** Repeats {@code call} until it succeeds or its object is abandoned. */
  private void sendUntilAnswered(
      Call call, Consumer<ObjectReply.Failure> onRetry, Consumer<byte[]> onResult) {
    if (!call.objectId().equals(objectId)) {
      return;
    }
    forwarder.submitCall(
        call,
        reply -> {
          if (!call.objectId().equals(objectId)) {
            return;
          }
          switch (reply) {
            case ObjectReply.Success success -> onResult.accept(success.result());
            case ObjectReply.Failure failure
                when (ApiException.GATEWAY_UNAVAILABLE.equals(failure.reason())
                        || ApiException.SHARD_UNAVAILABLE.equals(failure.reason()))
                    && forwarder.isOnFailedShard(call.objectId()) ->
                abandonObject(call.objectId());
            case ObjectReply.Failure failure when Call.isRetryable(failure) -> {
              loop.schedule(
                  drawRetryDelayNanos(), () -> sendUntilAnswered(call, onRetry, onResult));
              onRetry.accept(failure);
            }
            case ObjectReply.Failure _ -> abandonObject(call.objectId());
          }
        });
  }

  private long drawRetryDelayNanos() {
    return random.nextLong(MIN_RETRY_DELAY_NANOS, RENEWAL_INTERVAL_NANOS);
  }

  private String createId() {
    return CallIds.createUuidV7(clockMillis.getAsLong(), random);
  }

  /** One client connection's share in a session. */
  public final class Attachment {
    private final String subject;
    private final String sessionKey;
    private final Consumer<ObjectReply.@Nullable Failure> listener;

    /**
     * Not null from when {@code open} is sent to the current gateway object, unless it is refused.
     */
    private @Nullable String connectionId;

    private @Nullable Runnable evictionAction;
    private boolean isAttached;
    private boolean isClosed;

    /** The number of consecutive attempts that the subject's object has refused. */
    private int refusalCount;

    private int attemptCount;

    /** Whether a request has been deferred since the latest attempt began. */
    private boolean hasNewRequest;

    /** When the attempts began to find an earlier session hook running; otherwise null. */
    private @Nullable Long hookWaitStartNanos;

    /** When the first of the consecutive attempts without a result began; otherwise null. */
    private @Nullable Long openStartNanos;

    private Attachment(
        String subject, String sessionKey, Consumer<ObjectReply.@Nullable Failure> listener) {
      this.subject = subject;
      this.sessionKey = sessionKey;
      this.listener = listener;
    }

    /**
     * Returns whether the session is known to be open. If not, the request must wait for the
     * listener.
     */
    public boolean admitRequest() {
      if (objectId != null && loop.getNanoTime() - renewalNanos > RENEWAL_VALIDITY_NANOS) {
        abandonObject(objectId);
      }
      if (!isAttached && !hasNewRequest) {
        hasNewRequest = true;
        if (refusalCount > 0 && connectionId == null) {
          scheduleOpen(MIN_POLL_NANOS);
        }
      }
      return isAttached;
    }

    /** Lets a later connection of the session replace this one. {@code action} must close it. */
    public void setEvictionAction(Runnable action) {
      evictionAction = action;
    }

    public int getAttemptCount() {
      return attemptCount;
    }

    /**
     * Call it when the listener gets null. A request runs without a session only if an attempt that
     * began after its arrival has found no object, because it may be the one that creates it.
     *
     * @param arrivalAttemptCount {@link #getAttemptCount} when the request arrived
     */
    public boolean admitsDeferredRequest(int arrivalAttemptCount) {
      return isAttached || arrivalAttemptCount != attemptCount;
    }

    /** Detaches the connection; call it once. An unanswered {@code open} is completed first. */
    public void close() {
      isClosed = true;
      if (connectionId == null) {
        removeAttachment();
      } else if (isAttached) {
        sendUntilAnswered(
            createCall(requireNonNull(objectId), "close", connectionId),
            _ -> {},
            _ -> removeAttachment());
      }
    }

    private void sendOpen() {
      if (isClosed || connectionId != null) {
        return;
      }
      if (openStartNanos == null) {
        openStartNanos = loop.getNanoTime();
      } else if (loop.getNanoTime() - openStartNanos > HOOK_TIMEOUT_NANOS) {
        loop.execute(() -> reportDelay(ApiException.GATEWAY_UNAVAILABLE));
      }
      connectionId = createId();
      attemptCount++;
      hasNewRequest = false;
      sendUntilAnswered(
          createCall(getOrCreateObjectId(), "open", connectionId, subject, sessionKey),
          failure -> reportDelay(failure.reason()),
          result -> {
            openStartNanos = null;
            String json = new String(result, UTF_8);
            if (json.equals("null")) {
              awaitEarlierHook();
            } else {
              completeOpen(Boolean.parseBoolean(json), json.equals("\"blocked\""));
            }
          });
    }

    private void reportDelay(@Nullable String reason) {
      listener.accept(
          new ObjectReply.Failure(
              ErrorCode.UNAVAILABLE,
              "the session of " + subject + " has not started yet",
              reason,
              null));
    }

    private void awaitEarlierHook() {
      refusalCount = 0;
      if (hookWaitStartNanos == null) {
        hookWaitStartNanos = loop.getNanoTime();
      }
      long waitNanos = loop.getNanoTime() - hookWaitStartNanos;
      scheduleOpen(Math.clamp(waitNanos / 2, MIN_POLL_NANOS, RENEWAL_INTERVAL_NANOS));
      if (waitNanos > HOOK_TIMEOUT_NANOS) {
        reportDelay(null);
      }
    }

    private void completeOpen(boolean isAccepted, boolean isBlocked) {
      isAttached = isAccepted;
      hookWaitStartNanos = null;
      refusalCount = isAccepted ? 0 : refusalCount + 1;
      if (!isAccepted) {
        scheduleOpen(
            hasNewRequest
                ? MIN_POLL_NANOS
                : RENEWAL_INTERVAL_NANOS << Math.min(refusalCount - 1, MAX_REFUSAL_DOUBLINGS));
      } else if (isClosed) {
        close();
      }
      if (isBlocked) {
        reportDelay(RuntimeTypes.SESSION_BLOCKED);
      } else if (!isAccepted || admitRequest()) {
        listener.accept(null);
      }
    }

    private void scheduleOpen(long delayNanos) {
      connectionId = null;
      isAttached = false;
      if (isClosed) {
        removeAttachment();
      } else {
        int scheduledAttemptCount = attemptCount;
        loop.schedule(
            delayNanos,
            () -> {
              if (attemptCount == scheduledAttemptCount) {
                sendOpen();
              }
            });
      }
    }

    private void removeAttachment() {
      if (attachments.remove(this)) {
        countsBySubject.computeIfPresent(subject, (_, count) -> count == 1 ? null : count - 1);
      }
    }
  }
}
