package dev.leasehold.transport.clocked;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.transport.Connection;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.FrameSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Either end of a clocked connection. It listens to the socket, collects the messages of its own
 * listener into frames, and splits the peer's frames. A subclass decides when a frame is sent.
 */
abstract class ClockedEndpoint implements Connection, Connection.Listener {
  /** The result of {@link #trySendFrame} while only the peer's next frame can permit one. */
  static final long UNTIL_NEXT_FRAME = -1;

  private static final Logger LOGGER = LoggerFactory.getLogger(ClockedEndpoint.class);

  final EventLoop loop;
  final Queue<FrameSource> sources = new ConcurrentLinkedQueue<>();

  private final Listener listener;
  private final Runnable sendTask = this::sendFrames;

  /** Whether {@link #sendTask} will run, so that no other thread needs to wake the loop. */
  private final AtomicBoolean isScheduled = new AtomicBoolean();

  // Guarded by this.
  private final List<byte[]> messages = new ArrayList<>();
  private long messageBytes;

  private volatile @Nullable Connection socket;
  private volatile boolean isClosed;
  private int missingMessageCount;

  ClockedEndpoint(EventLoop loop, Listener listener) {
    this.loop = loop;
    this.listener = listener;
  }

  /**
   * Sends a frame if one is due. Returns the delay until the next attempt, or {@link
   * #UNTIL_NEXT_FRAME}.
   */
  abstract long trySendFrame(long nowNanos);

  /** Returns whether {@link #trySendFrame} has something to do. */
  abstract boolean hasOutput();

  /** Precedes the messages of a received frame. */
  abstract void acceptHeader(FrameHeader header);

  /** Precedes the delivery of {@code message}. */
  void countMessage(byte[] message) {}

  /** Follows the messages of a received frame. */
  abstract void completeFrame();

  @Override
  public final void onOpened(Connection opened) {
    socket = opened;
    listener.onOpened(this);
  }

  @Override
  public final void onFrame(byte[] frame) {
    if (isClosed) {
      return;
    }
    if (missingMessageCount > 0) {
      missingMessageCount--;
      countMessage(frame);
      listener.onFrame(frame);
    } else {
      try {
        FrameHeader header = FrameHeader.CODEC.decode(frame);
        missingMessageCount = header.messageCount();
        acceptHeader(header);
      } catch (DecodingException error) {
        LOGGER.warn("Closing a connection after a malformed frame: {}", error.getMessage());
        close();
        return;
      }
    }
    if (missingMessageCount <= 0) {
      completeFrame();
    }
  }

  @Override
  public final void onClosed() {
    isClosed = true;
    listener.onClosed();
  }

  @Override
  public final void send(byte[] message) {
    Connection.checkFrameSize(message);
    if (!isClosed) {
      synchronized (this) {
        messages.add(message);
        messageBytes += message.length;
      }
      scheduleFrame();
    }
  }

  @Override
  public final void requestFrame(FrameSource source) {
    if (!sources.contains(source)) {
      sources.add(source);
    }
    scheduleFrame();
  }

  @Override
  public final synchronized long getUnsentBytes() {
    return isClosed ? 0 : messageBytes + requireNonNull(socket).getUnsentBytes();
  }

  @Override
  public final void close() {
    isClosed = true;
    requireNonNull(socket).close();
  }

  final synchronized long getMessageBytes() {
    return messageBytes;
  }

  final boolean isClosed() {
    return isClosed;
  }

  final synchronized boolean hasMessages() {
    return !messages.isEmpty();
  }

  /** Callable from any thread. */
  final void scheduleFrame() {
    if (!isScheduled.get() && !isScheduled.getAndSet(true)) {
      loop.execute(sendTask);
    }
  }

  /** Runs the sources for which {@code isHeld} is false. One that asks again stays queued. */
  final void collectMessages(Predicate<FrameSource> isHeld) {
    for (int count = sources.size(); count > 0; count--) {
      FrameSource source = sources.remove();
      if (isHeld.test(source)) {
        sources.add(source);
      } else {
        source.writeMessagesOrClose(this);
      }
    }
  }

  /** {@code headerFactory} gets the number of messages. */
  final synchronized void sendFrame(IntFunction<FrameHeader> headerFactory) {
    messages.addFirst(FrameHeader.CODEC.encode(headerFactory.apply(messages.size())));
    requireNonNull(socket).sendAll(messages);
    messages.clear();
    messageBytes = 0;
  }

  private void sendFrames() {
    long delayNanos = UNTIL_NEXT_FRAME;
    try {
      delayNanos = trySendFrame(loop.getNanoTime());
    } finally {
      if (delayNanos == UNTIL_NEXT_FRAME) {
        isScheduled.set(false);
        if (hasOutput()) {
          scheduleFrame();
        }
      } else {
        loop.schedule(delayNanos, sendTask);
      }
    }
  }
}
