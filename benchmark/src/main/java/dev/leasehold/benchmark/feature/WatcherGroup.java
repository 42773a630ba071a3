package dev.leasehold.benchmark.feature;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.load.DirectSocketPool;
import dev.leasehold.benchmark.load.NettySupport;
import dev.leasehold.benchmark.load.SocketPool;
import dev.leasehold.client.JsonPatch;
import dev.leasehold.transport.machine.Polling;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Watchers of one view, each a member on a connection of its own. They keep their messages and
 * apply them afterwards, so that the work of many clients does not slow the generator's calls.
 */
final class WatcherGroup implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Pattern VERSION = Pattern.compile("^\\{\"watch\":1,\"version\":(\\d+)");
  private static final int WATCHERS_PER_THREAD = 700;
  private static final int CONNECT_CONCURRENCY = 32;
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final Duration POLL_INTERVAL = Duration.ofNanos(100_000);

  /** One message of one watcher. */
  record Arrival(long previousVersion, long timeNanos, String text) {}

  private final EventLoopGroup threads;
  private final List<Watcher> watchers;

  /** Lets the watchers share the memory of equal messages. */
  private final Map<String, String> texts = new ConcurrentHashMap<>();

  /** Returns once each watcher has its first value. */
  WatcherGroup(TargetCluster cluster, String objectId, String view, int watcherCount) {
    watchers = Stream.generate(Watcher::new).limit(watcherCount).toList();
    int threadCount = Math.ceilDiv(watcherCount, WATCHERS_PER_THREAD);
    threads = NettySupport.createGroup(threadCount);
    ObjectNode request =
        JSON.createObjectNode()
            .put("id", 1)
            .put("op", "watch")
            .put("object", objectId)
            .put("view", view);
    for (int index = 0; index < threadCount; index++) {
      new Connections(cluster, request, index * WATCHERS_PER_THREAD).start();
    }
    waitForVersion(1);
  }

  void waitForVersion(long version) {
    long deadlineNanos = System.nanoTime() + TIMEOUT_NANOS;
    for (Watcher watcher : watchers) {
      while (watcher.version < version) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IllegalStateException(
              "A watcher is at version %d, not %d".formatted(watcher.version, version));
        }
        Polling.sleepFor(POLL_INTERVAL);
      }
    }
  }

  /** Lists the messages after the first values. Requires {@link #waitForVersion} of the last. */
  List<Arrival> listUpdates() {
    return watchers.stream().flatMap(watcher -> watcher.arrivals.stream().skip(1)).toList();
  }

  /** Returns the distinct values that the watchers' messages lead to. */
  Set<JsonNode> computeFinalValues() {
    return watchers.stream()
        .map(watcher -> watcher.arrivals.stream().map(Arrival::text).toList())
        .distinct()
        .map(WatcherGroup::applyMessages)
        .collect(Collectors.toSet());
  }

  private static JsonNode applyMessages(List<String> messages) {
    JsonNode value = NullNode.instance;
    for (String text : messages) {
      JsonNode message = parseJson(text);
      value =
          message.has("patch")
              ? JsonPatch.applyPatch(value, message.path("patch"))
              : message.path(message.has("result") ? "result" : "value");
    }
    return value;
  }

  private static JsonNode parseJson(String text) {
    try {
      return JSON.readTree(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private static final class Watcher {
    final List<Arrival> arrivals = new ArrayList<>();

    /** Its write publishes {@link #arrivals}. */
    volatile long version;
  }

  /** The sockets of one thread. A socket's ID is the index of its watcher. */
  private final class Connections implements SocketPool.Listener {
    private final EventLoop loop = threads.next();
    private final TargetCluster cluster;
    private final ObjectNode request;
    private final SocketPool sockets;
    private final int endIndex;
    private int nextIndex;

    Connections(TargetCluster cluster, ObjectNode request, int firstIndex) {
      this.cluster = cluster;
      this.request = request.deepCopy();
      nextIndex = firstIndex;
      endIndex = Math.min(watchers.size(), firstIndex + WATCHERS_PER_THREAD);
      try {
        sockets = new DirectSocketPool(loop, cluster.getAuthorityFile(), this);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    void start() {
      for (int count = 0; count < CONNECT_CONCURRENCY; count++) {
        loop.execute(this::connectNextWatcher);
      }
    }

    private void connectNextWatcher() {
      if (nextIndex < endIndex) {
        List<URI> urls = cluster.getGatewayUrls();
        int index = nextIndex++;
        sockets.connect(index, urls.get(index % urls.size()), cluster.getApi().getToken());
      }
    }

    @Override
    public void onConnected(int index) {
      String text = request.put("caller", "player/" + index).toString();
      sockets.send(index, Unpooled.copiedBuffer(text, UTF_8));
      connectNextWatcher();
    }

    @Override
    public void onMessage(int index, ByteBuf message) {
      Watcher watcher = watchers.get(index);
      String text = texts.computeIfAbsent(message.toString(UTF_8), own -> own);
      watcher.arrivals.add(new Arrival(watcher.version, System.nanoTime(), text));
      Matcher header = VERSION.matcher(text);
      watcher.version =
          header.lookingAt()
              ? Long.parseLong(header.group(1))
              : parseJson(text).path("version").asLong();
    }

    /** {@link #waitForVersion} reports the watcher. */
    @Override
    public void onClosed(int index) {}

    @Override
    public void onEcho() {}
  }
}
