package dev.leasehold.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Claims ranges of a feed's or service's queue, and renews each claim while its handler runs. */
public final class QueueConsumer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(QueueConsumer.class);
  private static final Pattern NAME = Pattern.compile("\\w[\\w.-]{0,63}");
  private static final long CLOSE_TIMEOUT_SECONDS = 2;
  private static final Executor RENEWAL_DELAY =
      CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS, Threads.INTERNAL_TASKS);

  /** Bounds the JSON length of the unanswered responses, with their requests, without a slot. */
  private static final int RESPONSE_BUDGET = 16 << 20;

  private static final int MIN_RESPONSE_COST = RESPONSE_BUDGET / 1024;

  /**
   * A claimed range. An empty one reports a restore.
   *
   * @param to exclusive
   * @param sentNanos from before the claim was first sent
   * @param entries empty if they are no longer retained
   */
  record Claim(
      long restoreId,
      long from,
      long to,
      long serverTimeMillis,
      long sentNanos,
      List<JsonNode> entries) {}

  /** Offsets repeat after a restore. */
  private record ClaimKey(long restoreId, long from) {}

  private final LeaseholdClient client;
  private final String objectId;
  private final String group;
  private final BiConsumer<QueueConsumer, Claim> handler;
  private final Semaphore freeSlots;
  private final Consumer<Exception> onError;
  private final Supplier<List<RestoreHandler.Restore>> restoreLoader;
  private final Set<ClaimKey> runningClaims = ConcurrentHashMap.newKeySet();

  /** The running claims that count toward the concurrency. */
  private final Set<ClaimKey> slotHolders = ConcurrentHashMap.newKeySet();

  private final Semaphore freeResponseBudget = new Semaphore(RESPONSE_BUDGET);

  /** Held from the start of a claim until its ranges are running or released. */
  private final ReentrantLock claimLock = new ReentrantLock();

  /** That of the latest claim. */
  private volatile long restoreId;

  private volatile boolean closed;

  /** {@code handler} acknowledges its claim unless it throws. */
  QueueConsumer(
      LeaseholdClient client,
      String kind,
      String name,
      String group,
      int concurrency,
      Consumer<Exception> onError,
      Supplier<List<RestoreHandler.Restore>> restoreLoader,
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
    this.onError = onError;
    this.restoreLoader = restoreLoader;
    this.handler = handler;
    objectId = "leasehold-" + kind + "/" + name;
    freeSlots = new Semaphore(concurrency);
  }

  /**
   * Takes no more work, and waits up to 2 s to release that of a claim in flight. Running handlers
   * finish, unless the client is closed too.
   */
  @Override
  public void close() {
    closed = true;
    try {
      // The server delays only an empty answer, so a longer wait means that it is unreachable.
      if (claimLock.tryLock(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        claimLock.unlock();
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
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

  /** Calls {@code method} with {@code arguments} and the members that identify {@code claim}. */
  void endClaim(Claim claim, String method, Map<String, ?> arguments) {
    callQueue(method, addClaimMembers(claim, arguments));
  }

  /**
   * Like {@link #endClaim}. The reply awaits the calling object, which may be unreachable, so
   * {@code claim} gives up its slot if the budget allows.
   */
  JsonNode callRespond(Claim claim, Map<String, ?> response) {
    String json =
        new String(Json.serializeArguments(addGroup(addClaimMembers(claim, response))), UTF_8);
    int cost = Math.max(MIN_RESPONSE_COST, json.length() + claim.entries().toString().length());
    boolean isInBudget = freeResponseBudget.tryAcquire(cost);
    try {
      if (isInBudget) {
        releaseSlot(new ClaimKey(claim.restoreId(), claim.from()));
      }
      return client.call(objectId, "respond", new RawValue(json)).result();
    } finally {
      freeResponseBudget.release(isInBudget ? cost : 0);
    }
  }

  private void releaseSlot(ClaimKey key) {
    if (slotHolders.remove(key)) {
      freeSlots.release();
    }
  }

  private static Map<String, ?> addClaimMembers(Claim claim, Map<String, ?> arguments) {
    Map<String, Object> members = new HashMap<>(arguments);
    members.putAll(Map.of("restoreId", claim.restoreId(), "from", claim.from(), "to", claim.to()));
    return members;
  }

  private Map<String, ?> addGroup(Map<String, ?> arguments) {
    Map<String, Object> members = new HashMap<>(arguments);
    members.put("group", group);
    return members;
  }

  private JsonNode callQueue(String method, Map<String, ?> arguments) {
    return client.call(objectId, method, addGroup(arguments)).result();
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
        claimRanges();
        failureCount = 0;
      } catch (Throwable error) {
        reportError(error);
        LockSupport.parkNanos(
            TimeUnit.MILLISECONDS.toNanos(Backoff.computeBackoffMillis(failureCount++)));
      }
    }
  }

  private void claimRanges() {
    claimLock.lock();
    try {
      if (closed) {
        return;
      }
      Map<String, Object> request = new HashMap<>(Map.of("limit", freeSlots.availablePermits()));
      // Another process of the group may have handled a restore since the previous claim.
      List<RestoreHandler.Restore> restores = restoreLoader.get();
      if (!restores.isEmpty()) {
        request.put("handledRestores", restores);
      }
      long sentNanos = System.nanoTime();
      JsonNode claimed = callQueue("claim", request);
      if (!claimed.has("ranges")) {
        return;
      }
      restoreId = claimed.path("restoreId").asLong();
      if (closed) {
        callQueue("release", Map.of("restoreId", restoreId, "offsets", claimed.findValues("from")));
      } else {
        claimed
            .path("ranges")
            .forEach(range -> startHandler(range, claimed.path("timeMs").asLong(), sentNanos));
      }
    } finally {
      claimLock.unlock();
    }
  }

  private void startHandler(JsonNode range, long serverTimeMillis, long sentNanos) {
    ClaimKey key = new ClaimKey(restoreId, range.path("from").asLong());
    long to = range.path("to").asLong();
    if (!runningClaims.add(key)) {
      return;
    }
    freeSlots.acquireUninterruptibly();
    slotHolders.add(key);
    runInBackground(
        () -> {
          try {
            List<JsonNode> entries = key.from() == to ? List.of() : readEntries(key, to);
            handler.accept(
                this,
                new Claim(key.restoreId(), key.from(), to, serverTimeMillis, sentNanos, entries));
          } finally {
            boolean hasSlot = slotHolders.remove(key);
            // From here on, the same range can be claimed again.
            runningClaims.remove(key);
            freeSlots.release(hasSlot ? 1 : 0);
          }
        });
  }

  /** Reports an exception of {@code task} to {@code onError}. */
  void runInBackground(Runnable task) {
    runInBackground(Threads.CALLBACKS, task);
  }

  private void runInBackground(Executor executor, Runnable task) {
    executor.execute(
        () -> {
          try {
            task.run();
          } catch (Throwable error) {
            reportError(error);
          }
        });
  }

  private List<JsonNode> readEntries(ClaimKey key, long to) {
    List<JsonNode> entries = new ArrayList<>();
    for (JsonNode text :
        callQueue("read", Map.of("restoreId", key.restoreId(), "from", key.from(), "to", to))) {
      try {
        entries.add(Json.parseText(text.asText()));
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
    }
    return entries;
  }

  private void renewClaims() {
    if (client.isClosed() || (closed && !claimLock.isLocked() && runningClaims.isEmpty())) {
      return;
    }
    RENEWAL_DELAY.execute(this::renewClaims);
    long currentRestoreId = restoreId;
    List<Long> offsets =
        runningClaims.stream()
            .filter(key -> key.restoreId() == currentRestoreId)
            .map(ClaimKey::from)
            .toList();
    if (!offsets.isEmpty()) {
      runInBackground(
          Threads.INTERNAL_TASKS,
          () -> callQueue("renew", Map.of("restoreId", currentRestoreId, "offsets", offsets)));
    }
  }

  void reportError(Throwable error) {
    if (!client.isClosed()) {
      try {
        onError.accept(
            error instanceof Exception exception ? exception : new ExecutionException(error));
      } catch (Throwable callbackError) {
        logError(objectId, new ExecutionException("onError failed", callbackError));
      }
    }
  }

  static void logError(String queueName, Exception error) {
    LOG.error("Error in the consumer of {}", queueName, error);
  }
}
