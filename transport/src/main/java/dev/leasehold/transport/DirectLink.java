package dev.leasehold.transport;

import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.object.DirectMessage;
import org.jspecify.annotations.Nullable;

/**
 * Either end of a connection between a gateway thread and an executor. The messages of one loop
 * iteration share a frame, as do the signals of a few milliseconds. All methods and callbacks run
 * on the connection's loop.
 */
public final class DirectLink implements Connection.Listener {
  private static final int MAX_FRAME_BYTES = 256 << 10;

  /** Receives a link's input. */
  public interface Handler {
    void onMessage(DirectMessage message);

    /** Called once, also after {@link #close} and after a failed connect. */
    void onClosed();
  }

  private final EventLoop loop;
  private final Handler handler;
  private final Runnable flushTask = this::flush;
  private ByteWriter output = new ByteWriter();
  private @Nullable Connection connection;
  private boolean isClosed;
  private long flushNanos;

  /** Valid while there is output. */
  private long flushDueNanos;

  private EventLoop.@Nullable Cancellable flushTimer;

  public DirectLink(EventLoop loop, Handler handler) {
    this.loop = loop;
    this.handler = handler;
    flushNanos = loop.getNanoTime();
  }

  /** Queues {@code message}, also before the connection is open. */
  public void send(DirectMessage message) {
    send(message, 0);
  }

  /** Lets {@code message} wait for others until {@code intervalNanos} after the previous frame. */
  public void send(DirectMessage message, long intervalNanos) {
    if (isClosed) {
      return;
    }
    long dueNanos = flushNanos + intervalNanos;
    if (output.size() == 0 || dueNanos - flushDueNanos < 0) {
      scheduleFlush(dueNanos);
    }
    DirectMessage.CODEC.write(output, message);
    if (output.size() >= MAX_FRAME_BYTES) {
      flush();
    }
  }

  public boolean isOpen() {
    return connection != null && !isClosed;
  }

  public long getUnsentBytes() {
    return output.size() + (connection == null ? 0 : connection.getUnsentBytes());
  }

  /** Drops the messages that have not been sent or handled yet. */
  public void close() {
    isClosed = true;
    if (connection != null) {
      connection.close();
    }
  }

  @Override
  public void onOpened(Connection opened) {
    connection = opened;
    if (isClosed) {
      opened.close();
    } else {
      flush();
    }
  }

  @Override
  public void onFrame(byte[] frame) {
    ByteReader input = new ByteReader(frame);
    while (input.hasRemaining() && !isClosed) {
      handler.onMessage(DirectMessage.CODEC.read(input));
    }
  }

  @Override
  public void onClosed() {
    isClosed = true;
    handler.onClosed();
  }

  private void scheduleFlush(long dueNanos) {
    cancelFlushTimer();
    flushDueNanos = dueNanos;
    long delayNanos = dueNanos - loop.getNanoTime();
    if (delayNanos > 0) {
      flushTimer = loop.schedule(delayNanos, flushTask);
    } else {
      loop.execute(flushTask);
    }
  }

  private void cancelFlushTimer() {
    if (flushTimer != null) {
      flushTimer.cancel();
      flushTimer = null;
    }
  }

  private void flush() {
    cancelFlushTimer();
    if (connection != null && output.size() > 0) {
      flushNanos = loop.getNanoTime();
      connection.send(output.toByteArray());
      output.truncate(0);
      if (output.getBuffer().length > MAX_FRAME_BYTES / 4) {
        output = new ByteWriter();
      }
    }
  }
}
