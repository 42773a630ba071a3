package dev.leasehold.gateway.connection;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundInvoker;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.epoll.EpollChannelOption;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The first handler of a client's pipeline, ahead of TLS. It accounts for the connection's buffers
 * and drives its timeouts. All methods run on the channel's loop.
 */
public final class ClientConnection extends ChannelInboundHandlerAdapter {
  /** The period of {@link Signal#TIMER}. */
  public static final int TIMER_SECONDS = 2;

  /** Timers fall due at multiples of this, so that one wake-up serves many connections. */
  private static final long TIMER_SLOT_NANOS = 50_000_000;

  private static final int MAX_WRITE_STALL_SECONDS = 30;
  private static final int MAX_UNFLUSHED_BYTES = 64 << 10;
  private static final int CONGESTION_BYTES = 2 << 20;
  private static final int SOCKET_BUFFER_BYTES = 256 << 10;
  private static final int BACKLOG_BYTES = 8 << 10;

  /** Netty's bookkeeping for one queued write, which dominates for small messages. */
  private static final int WRITE_OVERHEAD_BYTES = 96;

  /** User events for the later handlers of the pipeline. */
  public enum Signal {
    /** Timeouts count these events, so a pause of this process expires no connection. */
    TIMER,
    /** The server is about to close the connection. */
    SHUTDOWN
  }

  private final ClientConnections group;
  private final Channel channel;

  /** Where encoded output enters the pipeline. */
  private ChannelOutboundInvoker byteOutput;

  private @Nullable Future<?> timer;
  private @Nullable Runnable flushAction;
  private long timerRunNanos;
  private long inputBytes;
  private int unflushedBytes;
  private boolean isFlushScheduled;
  private boolean isOutputExempt;
  private int silentSeconds;
  private int writeStallSeconds;

  /** The unsent bytes at the last timer event plus those written since. */
  private long undrainedBytes;

  public ClientConnection(ClientConnections group, Channel channel) {
    this.group = group;
    this.channel = channel;
    byteOutput = channel;
  }

  public Channel getChannel() {
    return channel;
  }

  /**
   * Bounds the kernel's buffers, which otherwise grow to several MiB, and reads at most once per
   * loop iteration, so that a client that pipelines requests delays other clients only briefly.
   */
  public void limitSocketBuffers() {
    ChannelConfig config = channel.config();
    config.setOption(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES);
    config.setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, (long) SOCKET_BUFFER_BYTES);
    config.<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator().maxMessagesPerRead(1);
  }

  /**
   * Lets bytes and flushes bypass {@code encoder} and the handlers after it, which are rarely in
   * the CPU's cache.
   */
  public void bypassEncoder(ChannelHandlerContext encoder) {
    byteOutput = encoder;
  }

  /** Queues {@code message}, which has {@code byteCount} bytes, until the loop iteration ends. */
  public ChannelFuture write(Object message, int byteCount) {
    // Later messages must not follow one that failed to encode: the client would miss it unnoticed.
    ChannelFuture written =
        (message instanceof ByteBuf ? byteOutput : channel)
            .write(message)
            .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    undrainedBytes += byteCount;
    unflushedBytes += byteCount;
    if (unflushedBytes > MAX_UNFLUSHED_BYTES) {
      unflushedBytes = 0;
      byteOutput.flush();
    } else if (!isFlushScheduled) {
      isFlushScheduled = true;
      group.scheduleFlush(this);
    }
    recordGrowth(byteCount + WRITE_OVERHEAD_BYTES);
    return written;
  }

  /** Returns whether output was written in this loop iteration, so that a flush follows. */
  public boolean isFlushScheduled() {
    return isFlushScheduled;
  }

  /** Runs {@code action} once, before the scheduled flush, which includes what it writes. */
  public void runBeforeFlush(Runnable action) {
    flushAction = action;
  }

  /**
   * Sets whether the unsent output is left out of the loop's budget. The timeout for a client that
   * does not read still applies.
   */
  public void setOutputExempt(boolean isExempt) {
    isOutputExempt = isExempt;
  }

  /** Counts the memory that decoded input takes beyond its size on the wire. */
  public void addInputOverhead(int byteCount) {
    inputBytes += byteCount;
    recordGrowth(byteCount);
  }

  /** Records that the input received so far is no longer buffered. */
  public void markInputConsumed() {
    inputBytes = 0;
  }

  /** Returns whether so much output is unsent that optional output should be skipped. */
  public boolean isCongested() {
    return getUnsentBytes() > CONGESTION_BYTES;
  }

  /** Keeps little unsent output in the kernel, for a client that needs the latest values. */
  public void limitBacklog() {
    channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, (long) BACKLOG_BYTES);
  }

  /** Returns whether a value that is written now would wait behind earlier output. */
  public boolean hasBacklog() {
    return getUnsentBytes() - unflushedBytes > BACKLOG_BYTES;
  }

  private long getUnsentBytes() {
    ChannelOutboundBuffer buffer = channel.unsafe().outboundBuffer();
    return buffer == null ? 0 : buffer.totalPendingWriteBytes() - buffer.currentProgress();
  }

  /** Returns the time since the last input, rounded up to {@link #TIMER_SECONDS}. */
  public int getSilentSeconds() {
    return silentSeconds;
  }

  /** Closes the socket at once, without waiting for the client to accept a TLS close_notify. */
  public void close() {
    ChannelHandlerContext context = channel.pipeline().context(this);
    if (context != null) {
      context.close();
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    scheduleTimer();
    group.addConnection(this);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    int byteCount = ((ByteBuf) message).readableBytes();
    inputBytes += byteCount;
    silentSeconds = 0;
    context.fireChannelRead(message);
    recordGrowth(byteCount);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (timer != null) {
      timer.cancel(false);
    }
    group.removeConnection(this);
  }

  long getBufferedBytes() {
    return inputBytes + (isOutputExempt ? 0 : getUnsentBytes());
  }

  void flushOutput() {
    Runnable action = flushAction;
    if (action != null) {
      flushAction = null;
      action.run();
    }
    isFlushScheduled = false;
    unflushedBytes = 0;
    byteOutput.flush();
  }

  private void recordGrowth(int byteCount) {
    if (getBufferedBytes() >= ClientConnections.MIN_TRACKED_BYTES && channel.isActive()) {
      group.recordGrowth(this, byteCount);
    }
  }

  private void scheduleTimer() {
    long slotOffsetNanos = Math.floorMod(channel.eventLoop().ticker().nanoTime(), TIMER_SLOT_NANOS);
    timer =
        channel
            .eventLoop()
            .scheduleAtFixedRate(
                this::handleTimer,
                TimeUnit.SECONDS.toNanos(TIMER_SECONDS) - slotOffsetNanos,
                TimeUnit.SECONDS.toNanos(TIMER_SECONDS),
                TimeUnit.NANOSECONDS);
    timerRunNanos = channel.eventLoop().ticker().nanoTime();
  }

  private void handleTimer() {
    long nowNanos = channel.eventLoop().ticker().nanoTime();
    // A fixed rate keeps the slot, but repeats at once the runs that a pause has missed.
    if (nowNanos - timerRunNanos < TimeUnit.SECONDS.toNanos(TIMER_SECONDS) / 2) {
      return;
    }
    timerRunNanos = nowNanos;
    long unsentBytes = getUnsentBytes();
    boolean isStalled = unsentBytes > 0 && unsentBytes >= undrainedBytes;
    undrainedBytes = unsentBytes;
    writeStallSeconds = isStalled ? writeStallSeconds + TIMER_SECONDS : 0;
    silentSeconds += TIMER_SECONDS;
    if (writeStallSeconds >= MAX_WRITE_STALL_SECONDS) {
      group.evictConnection(this);
    } else {
      channel.pipeline().fireUserEventTriggered(Signal.TIMER);
    }
  }
}
