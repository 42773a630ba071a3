package dev.leasehold.transport.clocked;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.transport.Connection;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.FrameSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A worker's end of a clocked connection. Each frame of the store node permits one frame back,
 * which is sent once the streams have handled their part of it, or after half a period. Unused
 * permits are kept, so at a low load nothing waits.
 */
final class SharedConnection extends FrameReader {
  /**
   * The socket is read even if one stream's loop is stalled, so TCP does not bound that stream's
   * input. It is closed once this much waits for its loop.
   */
  private static final long MAX_UNDELIVERED_BYTES = Connection.MAX_FRAME_BYTES * 3L / 2;

  /** How long after half a period the frame still waits for a stream to end its task. */
  private static final long COLLECTION_TIMEOUT_NANOS = 2_000_000;

  private final EventLoop socketLoop;
  private final Consumer<SharedConnection> closeCallback;

  // Only the socket's loop uses these two.
  private final Map<Long, ClientStream> streams = new LinkedHashMap<>();
  private long lastStreamId;

  // Guarded by this.
  private final FrameBuffer buffer = new FrameBuffer();
  private @Nullable Connection connection;
  private @Nullable FrameHeader latestHeader;
  private long receiveNanos;
  private int permitCount = FrameHeader.MAX_PERMIT_COUNT;

  /** The number of streams whose output the next frame waits for, until {@link #deadlineNanos}. */
  private int awaitedCount;

  private long deadlineNanos;
  private boolean isTimerSet;

  SharedConnection(EventLoop socketLoop, Consumer<SharedConnection> closeCallback) {
    this.socketLoop = socketLoop;
    this.closeCallback = closeCallback;
    deadlineNanos = socketLoop.getNanoTime();
  }

  /** Runs on the socket's loop. */
  synchronized void addStream(EventLoop loop, Connection.Listener listener) {
    ClientStream stream = new ClientStream(++lastStreamId, loop, listener);
    streams.put(stream.id, stream);
    if (connection != null) {
      openStream(stream);
    }
  }

  @Override
  public synchronized void onOpened(Connection opened) {
    connection = opened;
    streams.values().forEach(this::openStream);
  }

  @Override
  public void onClosed() {
    closeCallback.accept(this);
    streams.values().forEach(ClientStream::markClosed);
    streams.clear();
  }

  @Override
  void acceptMessage(long streamId, byte[] message) {
    ClientStream stream = streams.get(streamId);
    if (stream != null) {
      stream.received.add(message);
    }
  }

  @Override
  void acceptOperation(long streamId, int kind) {
    rejectFrame(new DecodingException("A store node opens and closes no stream"));
  }

  @Override
  void rejectFrame(DecodingException error) {
    throw error;
  }

  @Override
  synchronized void completeFrame(FrameHeader header) {
    latestHeader = header;
    receiveNanos = socketLoop.getNanoTime();
    permitCount =
        Math.min(FrameHeader.MAX_PERMIT_COUNT, permitCount + (header.hasPermit() ? 1 : 0));
    for (ClientStream stream : streams.values()) {
      boolean hasInput = stream.dispatchMessages();
      if (stream.hasRequest || (hasInput && stream.hasEverRequested)) {
        awaitOutput(stream);
      }
    }
    sendFrameIfReady();
  }

  private synchronized long getStalledShards() {
    return latestHeader == null ? 0 : latestHeader.stalledShards();
  }

  private void openStream(ClientStream stream) {
    buffer.addOperation(stream.id, FrameHeader.OPEN);
    stream.loop.execute(() -> stream.listener.onOpened(stream));
    sendFrameIfReady();
  }

  /**
   * Without a permit, a stream's sources go on collecting, so that their messages are few and
   * large.
   */
  private void awaitOutput(ClientStream stream) {
    if (permitCount == 0 || stream.isAwaited) {
      return;
    }
    long nowNanos = socketLoop.getNanoTime();
    long periodNanos = latestHeader == null ? 0 : 1000L * latestHeader.periodMicros();

    if (awaitedCount++ == 0 || (nowNanos - deadlineNanos >= 0 && buffer.isEmpty())) {
      deadlineNanos = nowNanos + Math.min(periodNanos, periodNanos / 2 + COLLECTION_TIMEOUT_NANOS);
    }
    stream.isAwaited = true;
    stream.loop.execute(() -> stream.collectOutput(nowNanos + periodNanos / 2));
  }

  private void sendFrameIfReady() {
    if (permitCount == 0 || buffer.isEmpty()) {
      return;
    }
    long nowNanos = socketLoop.getNanoTime();
    if (awaitedCount == 0 || nowNanos - deadlineNanos >= 0) {
      permitCount--;
      int timeMicros =
          latestHeader == null
              ? 0
              : FrameHeader.addTime(latestHeader.timeMicros(), nowNanos - receiveNanos);
      buffer.sendFrame(
          requireNonNull(connection),
          timeMicros,
          0,
          /* hasPermit= */ false,
          /* congestedShards= */ 0,
          /* stalledShards= */ 0);
    } else if (!isTimerSet) {
      isTimerSet = true;
      socketLoop.schedule(deadlineNanos - nowNanos, this::endWait);
    }
  }

  private synchronized void endWait() {
    isTimerSet = false;
    sendFrameIfReady();
  }

  /** Runs on the socket's loop. */
  private synchronized void removeStream(ClientStream stream) {
    if (streams.remove(stream.id) == null) {
      return;
    }
    if (streams.isEmpty()) {
      closeCallback.accept(this);
      requireNonNull(connection).close();
    } else {
      buffer.addOperation(stream.id, FrameHeader.CLOSE);
      sendFrameIfReady();
    }
  }

  private final class ClientStream implements Connection {
    private final long id;
    private final EventLoop loop;
    private final Listener listener;
    private final AtomicBoolean isClosed = new AtomicBoolean();
    private final AtomicLong undeliveredBytes = new AtomicLong();

    /** The messages of the frame that the socket's loop is reading. */
    private List<byte[]> received = new ArrayList<>();

    /** Only the stream's loop uses it. */
    private final List<FrameSource> sources = new ArrayList<>();

    // Guarded by the connection.
    private boolean hasRequest;
    private boolean hasEverRequested;
    private boolean isAwaited;

    ClientStream(long id, EventLoop loop, Listener listener) {
      this.id = id;
      this.loop = loop;
      this.listener = listener;
    }

    @Override
    public void send(byte[] frame) {
      synchronized (SharedConnection.this) {
        if (!isClosed.get()) {
          buffer.addMessage(id, frame);
          if (!isAwaited) {
            sendFrameIfReady();
          }
        }
      }
    }

    @Override
    public void requestFrame(FrameSource source) {
      if (sources.contains(source)) {
        return;
      }
      sources.add(source);
      synchronized (SharedConnection.this) {
        registerRequest();
      }
    }

    /** Runs under the connection's lock. */
    private void registerRequest() {
      hasRequest = true;
      hasEverRequested = true;
      awaitOutput(this);
    }

    @Override
    public boolean isPeerCongested(int shardId) {
      synchronized (SharedConnection.this) {
        return latestHeader != null
            && FrameHeader.containsShard(latestHeader.congestedShards(), shardId);
      }
    }

    @Override
    public long getUnsentBytes() {
      synchronized (SharedConnection.this) {
        return buffer.getByteCount() + requireNonNull(connection).getUnsentBytes();
      }
    }

    @Override
    public void close() {
      markClosed();
      socketLoop.execute(() -> removeStream(this));
    }

    void markClosed() {
      if (!isClosed.getAndSet(true)) {
        loop.execute(listener::onClosed);
        finishOutput(/* hasHeldSource= */ false, 0);
      }
    }

    /** Passes the received messages to the stream's loop, and returns whether there were any. */
    boolean dispatchMessages() {
      List<byte[]> messages = received;
      if (messages.isEmpty()) {
        return false;
      }
      received = new ArrayList<>();
      long byteCount = countBytes(messages);
      if (undeliveredBytes.getAndAdd(byteCount) > MAX_UNDELIVERED_BYTES) {
        close();
        return false;
      }
      loop.execute(
          () -> {
            undeliveredBytes.addAndGet(-byteCount);
            messages.forEach(this::deliverMessage);
          });
      return true;
    }

    private static long countBytes(List<byte[]> messages) {
      long byteCount = 0;
      for (byte[] message : messages) {
        byteCount += message.length;
      }
      return byteCount;
    }

    private void deliverMessage(byte[] message) {
      try {
        if (!isClosed.get()) {
          listener.onFrame(message);
        }
      } catch (RuntimeException | Error error) {
        // A stream may lose messages only by closing.
        close();
        throw error;
      }
    }

    void collectOutput(long endNanos) {
      long stalledShards = getStalledShards();
      Predicate<FrameSource> isHeld =
          source -> FrameHeader.containsShard(stalledShards, source.getShardId());
      if (loop.getNanoTime() - endNanos < 0
          && sources.stream().anyMatch(source -> source.isBusy() && !isHeld.test(source))) {
        loop.schedule(0, () -> collectOutput(endNanos));
        return;
      }
      for (int index = 0; index < sources.size(); ) {
        if (isHeld.test(sources.get(index))) {
          index++;
        } else {
          sources.remove(index).writeMessagesOrClose(this);
        }
      }
      finishOutput(!sources.isEmpty(), stalledShards);
    }

    /** {@code stalledShards} are those for which sources were held. */
    private void finishOutput(boolean hasHeldSource, long stalledShards) {
      synchronized (SharedConnection.this) {
        awaitedCount -= isAwaited ? 1 : 0;
        isAwaited = false;
        hasRequest = hasHeldSource && !isClosed.get();
        if (hasRequest && stalledShards != getStalledShards()) {
          registerRequest();
        }
        hasEverRequested &= !isClosed.get();
        if (connection != null) {
          sendFrameIfReady();
        }
      }
    }
  }
}
