package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.ReplicaMessage;
import dev.leasehold.protocol.shard.ReplicaMessage.LogRequest;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads logs from the replicas of one shard. Each follower has a few open requests, so a faster one
 * gets more. The leader is asked only while no follower is usable.
 */
final class LogFetcher {
  private static final int MAX_OPEN_REQUESTS_PER_STORE = 2;
  private static final int MAX_LOGS_PER_REQUEST = 256;
  private static final long MAX_REQUEST_BYTES = 1 << 20;

  // After this time another replica is asked too, and the first answer is used.
  private static final long OVERDUE_NANOS = 200_000_000;
  private static final long OVERDUE_NANOS_PER_BYTE = 50;

  private static final long REFUSAL_BACKOFF_NANOS = 1_000_000_000;

  /** The owner of the requested logs. */
  interface Receiver {
    boolean isAwaited(LogRequest log);

    void acceptParts(List<ReplicaMessage.LogPart> parts);
  }

  private static final class Request {
    final String storeAddress;
    final List<LogRequest> logs;
    final List<byte[]> prefix = new ArrayList<>();
    EventLoop.Cancellable timer = () -> {};
    long prefixBytes;

    /** The ID of the latest request when a segment last arrived. */
    long progressRequestId;

    /** Whether the rest of the answer is ignored. */
    boolean isDiscarded;

    /** Whether the logs are in the queue again. The store is not asked until this request ends. */
    boolean isAbandoned;

    Request(String storeAddress, List<LogRequest> logs) {
      this.storeAddress = storeAddress;
      this.logs = logs;
    }
  }

  private final ClusterRouter router;
  private final WorkerMemory memory;
  private final int shardId;
  private final Receiver receiver;
  private final ArrayDeque<LogRequest> queue = new ArrayDeque<>();
  private final Map<Long, Request> requests = new LinkedHashMap<>();
  private long lastRequestId;
  private int rotation;

  LogFetcher(ExecutorContext context, int shardId, Receiver receiver) {
    this.shardId = shardId;
    this.receiver = receiver;
    router = context.router();
    memory = context.memory();
    rotation = context.workerName().hashCode();
  }

  /** Call {@link #sendRequests} after a series of these. */
  void addLog(LogRequest log) {
    queue.addLast(log);
  }

  void sendRequests() {
    while (!queue.isEmpty()) {
      String address = selectStore();
      if (address == null) {
        return;
      }
      List<LogRequest> logs = new ArrayList<>();
      long byteCount = 0;
      while (!queue.isEmpty()
          && logs.size() < MAX_LOGS_PER_REQUEST
          && byteCount < MAX_REQUEST_BYTES) {
        LogRequest log = queue.removeFirst();
        if (receiver.isAwaited(log)) {
          logs.add(log);
          byteCount += log.byteCount();
        }
      }
      if (!logs.isEmpty()) {
        sendRequest(new Request(address, logs), byteCount);
      }
    }
  }

  void onMessage(ReplicaMessage message) {
    switch (message) {
      case ReplicaMessage.LogPrefix prefix -> acceptPrefix(prefix);
      case ReplicaMessage.Logs logs -> acceptLogs(logs);
      case ReplicaMessage.Refusal refusal -> {
        discardAnswer(getRequest(refusal.requestId()));
        schedule(REFUSAL_BACKOFF_NANOS, () -> requests.remove(refusal.requestId()));
      }
      case ReplicaMessage.ReadLogs _ -> throw new IllegalStateException("A store asked for logs");
    }
    sendRequests();
  }

  void onStoresChanged() {
    List<String> addresses = router.listConnectedAddresses();
    for (var open = requests.values().iterator(); open.hasNext(); ) {
      Request request = open.next();
      if (!addresses.contains(request.storeAddress)) {
        abandonRequest(request);
        open.remove();
      }
    }
    sendRequests();
  }

  private @Nullable String selectStore() {
    List<String> addresses = new ArrayList<>(router.listReplicaAddresses(shardId));
    for (Request request : requests.values()) {
      if (request.isAbandoned) {
        addresses.remove(request.storeAddress);
      }
    }
    if (addresses.size() > 1) {
      addresses.remove(router.getLeaderAddress(shardId));
    }
    Collections.rotate(addresses, ++rotation);
    return addresses.stream()
        .filter(address -> countOpenRequests(address) < MAX_OPEN_REQUESTS_PER_STORE)
        .min(Comparator.comparingLong(this::countOpenRequests))
        .orElse(null);
  }

  private long countOpenRequests(String storeAddress) {
    return requests.values().stream()
        .filter(request -> request.storeAddress.equals(storeAddress))
        .count();
  }

  private void sendRequest(Request request, long byteCount) {
    requests.put(++lastRequestId, request);
    request.timer =
        schedule(OVERDUE_NANOS + OVERDUE_NANOS_PER_BYTE * byteCount, () -> abandonRequest(request));
    router.sendToReplica(
        request.storeAddress, shardId, new ReplicaMessage.ReadLogs(lastRequestId, request.logs));
  }

  private Request getRequest(long requestId) {
    return requireNonNull(requests.get(requestId), "A store answered an unknown request");
  }

  /** Keeps one copy of a large log: the earlier one, unless that has stalled. */
  private void acceptPrefix(ReplicaMessage.LogPrefix prefix) {
    Request request = getRequest(prefix.requestId());
    if (request.isDiscarded) {
      return;
    }
    request.prefix.add(prefix.segment());
    request.prefixBytes += prefix.segment().length;
    request.progressRequestId = lastRequestId;
    if (!memory.isLarge(request.prefixBytes)) {
      return;
    }
    if (request.logs.stream().noneMatch(receiver::isAwaited)) {
      discardAnswer(request);
      return;
    }
    for (Request other : requests.values()) {
      // A large log ends its request.
      if (!other.equals(request)
          && memory.isLarge(other.prefixBytes)
          && other.logs.getLast().equals(request.logs.getLast())) {
        discardAnswer(other.progressRequestId < prefix.requestId() ? other : request);
      }
    }
  }

  private void discardAnswer(Request request) {
    abandonRequest(request);
    request.isDiscarded = true;
    request.prefix.clear();
    request.prefixBytes = 0;
  }

  private void acceptLogs(ReplicaMessage.Logs logs) {
    Request request = getRequest(logs.requestId());
    List<ReplicaMessage.LogPart> parts = new ArrayList<>(logs.parts());
    if (!request.prefix.isEmpty()) {
      ReplicaMessage.LogPart first = parts.getFirst();
      request.prefix.addAll(first.image().log());
      parts.set(
          0,
          new ReplicaMessage.LogPart(
              new ObjectImage(first.image().header(), List.copyOf(request.prefix)),
              first.baseVersion()));
      request.prefix.clear();
      request.prefixBytes = 0;
    }
    if (logs.isLast()) {
      request.timer.cancel();
      requests.remove(logs.requestId());
    }
    if (!request.isDiscarded) {
      receiver.acceptParts(parts);
    }
  }

  private void abandonRequest(Request request) {
    if (!request.isAbandoned) {
      request.isAbandoned = true;
      request.timer.cancel();
      request.logs.reversed().forEach(queue::addFirst);
    }
  }

  private EventLoop.Cancellable schedule(long delayNanos, Runnable action) {
    return router
        .getLoop()
        .schedule(
            delayNanos,
            () -> {
              action.run();
              sendRequests();
            });
  }
}
