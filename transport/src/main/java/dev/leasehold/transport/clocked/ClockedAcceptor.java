package dev.leasehold.transport.clocked;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.transport.Connection;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.FrameSource;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store node's end of a worker's {@link ClockedNetwork} connection. It presents each stream as a
 * connection of its own, and sends their output in one frame per period of the {@link FrameClock}.
 */
public final class ClockedAcceptor extends FrameReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClockedAcceptor.class);

  /** A frame is sent for its permit alone only if the worker may have one left, or none. */
  private static final int MIN_OWED_COUNT = FrameHeader.MAX_PERMIT_COUNT - 1;

  private static final long PERMIT_RETRY_NANOS = 20_000_000;

  /** Frames fall due at this many instants per period, so that one wake-up serves several. */
  private static final int TIMER_SLOTS_PER_PERIOD = 16;

  /** The least round trip is forgotten at 1 ms in this many, in case the route has changed. */
  private static final int MINIMUM_DRIFT_DIVISOR = 100_000;

  private final EventLoop loop;
  private final FrameClock.Client clock;
  private final Supplier<Connection.Listener> listenerFactory;
  private final Map<Long, AcceptedStream> streams = new LinkedHashMap<>();
  private final Runnable sendTask = this::sendFrameWhenDue;
  private final Queue<FrameSource> sources = new ConcurrentLinkedQueue<>();

  /**
   * Whether {@link #sendTask} will run. While frames follow each other, no other thread wakes the
   * loop.
   */
  private final AtomicBoolean isScheduled = new AtomicBoolean();

  /** Guarded by this. */
  private final FrameBuffer buffer = new FrameBuffer();

  private @Nullable Connection connection;
  private int owedPermitCount;
  private long dueNanos;
  private long minRoundTripNanos = Long.MAX_VALUE / 2;
  private long receiveNanos;
  private boolean isClosed;

  // A worker that holds back its output for a stalled shard needs a frame to learn of the end.
  private boolean isRefreshScheduled;
  private boolean isRefreshDue;

  /** The connection and the listeners of its streams run on {@code loop}. */
  public ClockedAcceptor(
      EventLoop loop, FrameClock clock, Supplier<Connection.Listener> listenerFactory) {
    this.loop = loop;
    this.clock = clock.new Client();
    this.listenerFactory = listenerFactory;
    dueNanos = loop.getNanoTime();
    receiveNanos = dueNanos;
  }

  @Override
  public void onOpened(Connection opened) {
    connection = opened;
  }

  @Override
  public void onClosed() {
    isClosed = true;
    List.copyOf(streams.keySet()).forEach(this::removeStream);
  }

  @Override
  void acceptMessage(long streamId, byte[] message) {
    AcceptedStream stream = streams.get(streamId);
    if (stream != null && !stream.isClosed) {
      clock.countMessage(Frame.peekGroupId(message));
      stream.listener.onFrame(message);
    }
  }

  @Override
  void acceptOperation(long streamId, int kind) {
    removeStream(streamId);
    if (kind == FrameHeader.OPEN) {
      AcceptedStream stream = new AcceptedStream(streamId);
      streams.put(streamId, stream);
      stream.listener.onOpened(stream);
    }
  }

  @Override
  void completeFrame(FrameHeader header) {
    long nowNanos = loop.getNanoTime();
    // A worker that has received nothing yet sends no time.
    if (header.timeMicros() != 0) {
      // The added constant keeps a difference between the clocks' rates from wrapping the result.
      long roundTripNanos =
          1000L * FrameHeader.addTime(-header.timeMicros(), nowNanos + 1_000_000) - 1_000_000;
      minRoundTripNanos =
          Math.min(
              roundTripNanos,
              minRoundTripNanos + (nowNanos - receiveNanos) / MINIMUM_DRIFT_DIVISOR);
      clock.countReceivedFrame(roundTripNanos, minRoundTripNanos);
    }
    receiveNanos = nowNanos;
    if (++owedPermitCount >= MIN_OWED_COUNT) {
      scheduleFrame();
    }
  }

  @Override
  void rejectFrame(DecodingException error) {
    LOGGER.warn("Closing a connection after a malformed frame: {}", error.getMessage());
    requireNonNull(connection).close();
  }

  private void removeStream(long streamId) {
    AcceptedStream stream = streams.remove(streamId);
    if (stream != null) {
      stream.isClosed = true;
      stream.listener.onClosed();
    }
  }

  /** Callable from any thread. */
  private void scheduleFrame() {
    if (!isScheduled.getAndSet(true)) {
      loop.execute(sendTask);
    }
  }

  private void sendFrameWhenDue() {
    long nowNanos = loop.getNanoTime();
    if (nowNanos - dueNanos >= 0 && hasOutput()) {
      sendFrame(nowNanos);
    }
    if (nowNanos - dueNanos < 0) {
      loop.schedule(dueNanos - loop.getNanoTime(), sendTask);
      return;
    }
    isScheduled.set(false);
    if (hasOutput()) {
      scheduleFrame();
    }
  }

  private synchronized boolean hasOutput() {
    return !sources.isEmpty()
        || !buffer.isEmpty()
        || isRefreshDue
        || owedPermitCount >= MIN_OWED_COUNT;
  }

  private void sendFrame(long nowNanos) {
    // A source that asks again meanwhile waits for the next frame.
    for (int count = sources.size(); count > 0; count--) {
      sources.remove().writeMessagesOrClose(requireNonNull(connection));
    }
    long periodNanos = clock.countSentFrame(nowNanos);
    boolean hasPermit = clock.hasPermit();
    long stalledShards = clock.getStalledShards();
    isRefreshDue = false;
    if (stalledShards != 0 && !isRefreshScheduled) {
      isRefreshScheduled = true;
      loop.schedule(PERMIT_RETRY_NANOS, this::refreshHeader);
    }
    synchronized (this) {
      buffer.sendFrame(
          requireNonNull(connection),
          FrameHeader.addTime(0, loop.getNanoTime()),
          (int) (periodNanos / 1000),
          hasPermit,
          clock.getCongestedShards(),
          stalledShards);
    }
    owedPermitCount = hasPermit ? Math.max(0, owedPermitCount - 1) : owedPermitCount;
    long slotNanos = Long.highestOneBit(1 + periodNanos / TIMER_SLOTS_PER_PERIOD);
    dueNanos =
        (nowNanos + (hasPermit ? periodNanos : Math.max(periodNanos, PERMIT_RETRY_NANOS)))
            & -slotNanos;
  }

  private void refreshHeader() {
    isRefreshScheduled = false;
    isRefreshDue = !isClosed;
    scheduleFrame();
  }

  private final class AcceptedStream implements Connection {
    private final long id;
    private final Listener listener = listenerFactory.get();
    private volatile boolean isClosed;

    /** An upper bound of this stream's part of the unsent bytes. Guarded by the acceptor. */
    private long unsentBytes;

    AcceptedStream(long id) {
      this.id = id;
    }

    @Override
    public void send(byte[] frame) {
      if (!isClosed) {
        synchronized (ClockedAcceptor.this) {
          unsentBytes = getUnsentBytes() + frame.length;
          buffer.addMessage(id, frame);
        }
        scheduleFrame();
      }
    }

    /** Callable from any thread. */
    @Override
    public void requestFrame(FrameSource source) {
      sources.add(source);
      scheduleFrame();
    }

    @Override
    public long getUnsentBytes() {
      synchronized (ClockedAcceptor.this) {
        return Math.min(
            unsentBytes, buffer.getByteCount() + requireNonNull(connection).getUnsentBytes());
      }
    }

    /** Closes the whole connection, which is the only way to free what a worker does not read. */
    @Override
    public void close() {
      isClosed = true;
      requireNonNull(connection).close();
    }
  }
}
