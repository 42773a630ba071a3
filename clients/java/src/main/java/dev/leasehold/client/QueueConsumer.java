package dev.leasehold.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Claims ranges of a feed's or service's queue, and renews each claim while its handler runs. */
public final class QueueConsumer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(QueueConsumer.class);
  private static final Pattern NAME = Pattern.compile("\\w[\\w.-]{0,63}");
  private static final Executor RENEWAL_DELAY =
      CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS, Threads.CALLBACKS);

  /**
   * A claimed range.
   *
   * @param to exclusive
   * @param entries empty if they are no longer retained
   */
  record Claim(long from, long to, long serverTimeMillis, List<JsonNode> entries) {}

  private final LeaseholdClient client;
  private final String objectId;
  private final String group;
  private final BiConsumer<QueueConsumer, Claim> handler;
  private final Semaphore freeSlots;

  /** The {@code from} of each claim whose handler is running. */
  private final Set<Long> runningOffsets = ConcurrentHashMap.newKeySet();

  private volatile boolean closed;

  /** {@code handler} acknowledges its claim unless it throws. */
  QueueConsumer(
      LeaseholdClient client,
      String kind,
      String name,
      String group,
      int concurrency,
      BiConsumer<QueueConsumer, Claim> handler) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "the %s's name (%s) must have 1 to 64 letters, digits, '_', '.' or '-'"
              .formatted(kind, name));
    } else if (group.isEmpty() || group.length() > 256) {
      throw new IllegalArgumentException("group (" + group + ") must have 1 to 256 characters");
    } else if (concurrency < 1) {
      throw new IllegalArgumentException("concurrency (" + concurrency + ") must be positive");
    }
    this.client = client;
    this.group = group;
    this.handler = handler;
    objectId = "leasehold-" + kind + "/" + name;
    freeSlots = new Semaphore(concurrency);
  }

  /** Takes no more work. Running handlers finish, unless the client is closed too. */
  @Override
  public void close() {
    closed = true;
  }

  /** Throws if the token may not use the queue. */
  QueueConsumer start() {
    try {
      callQueue("renew", Map.of("offsets", List.of()));
    } catch (LeaseholdException error) {
      // A queue exists only from its first entry on.
      if (error.getCode() != ErrorCode.NOT_FOUND) {
        throw error;
      }
    }
    Threads.CALLBACKS.execute(this::claimUntilClosed);
    RENEWAL_DELAY.execute(this::renewClaims);
    return this;
  }

  JsonNode callQueue(String method, Map<String, ?> arguments) {
    Map<String, Object> members = new HashMap<>(arguments);
    members.put("group", group);
    return client.call(objectId, method, members).result();
  }

  private boolean isOpen() {
    return !closed && !client.isClosed();
  }

  private void claimUntilClosed() {
    int failureCount = 0;
    for (freeSlots.acquireUninterruptibly(); isOpen(); freeSlots.acquireUninterruptibly()) {
      // Only this thread takes slots, so those that are free now stay free.
      freeSlots.release();
      try {
        JsonNode claimed = callQueue("claim", Map.of("limit", freeSlots.availablePermits()));
        claimed
            .path("ranges")
            .forEach(range -> startHandler(range, claimed.path("timeMs").asLong()));
        failureCount = 0;
      } catch (RuntimeException error) {
        reportError(error);
        LockSupport.parkNanos(
            TimeUnit.MILLISECONDS.toNanos(Backoff.computeBackoffMillis(failureCount++)));
      }
    }
  }

  private void startHandler(JsonNode range, long serverTimeMillis) {
    long from = range.path("from").asLong();
    long to = range.path("to").asLong();
    if (!isOpen() || !runningOffsets.add(from)) {
      return;
    }
    freeSlots.acquireUninterruptibly();
    Threads.CALLBACKS.execute(
        () -> {
          try {
            handler.accept(this, new Claim(from, to, serverTimeMillis, readEntries(from, to)));
          } catch (IOException | RuntimeException error) {
            reportError(error);
          } finally {
            runningOffsets.remove(from);
            freeSlots.release();
          }
        });
  }

  private List<JsonNode> readEntries(long from, long to) throws IOException {
    List<JsonNode> entries = new ArrayList<>();
    for (JsonNode text : callQueue("read", Map.of("from", from, "to", to))) {
      entries.add(Json.MAPPER.readTree(text.asText()));
    }
    return entries;
  }

  private void renewClaims() {
    List<Long> offsets = List.copyOf(runningOffsets);
    if (client.isClosed() || (closed && offsets.isEmpty())) {
      return;
    }
    RENEWAL_DELAY.execute(this::renewClaims);
    try {
      if (!offsets.isEmpty()) {
        callQueue("renew", Map.of("offsets", offsets));
      }
    } catch (RuntimeException error) {
      reportError(error);
    }
  }

  private void reportError(Exception error) {
    if (isOpen()) {
      LOG.error("Consuming {} failed, and will be tried again", objectId, error);
    }
  }
}
