package dev.leasehold.transport.clocked;

import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.transport.EventLoop;

/**
 * A store node's end of a {@link ClockedNetwork} connection. It sends at most one frame per period
 * of the {@link FrameClock}.
 */
public final class ClockedAcceptor extends ClockedEndpoint {
  /** A frame is sent for its permit alone only if the client may have one left, or none. */
  private static final int MIN_OWED_COUNT = FrameHeader.MAX_PERMIT_COUNT - 1;

  private static final long PERMIT_RETRY_NANOS = 20_000_000;

  /** The least round trip is forgotten at 1 ms in this many, in case the route has changed. */
  private static final int MINIMUM_DRIFT_DIVISOR = 100_000;

  private final FrameClock.Client clock;
  private int owedPermitCount;
  private long dueNanos;
  private long minRoundTripNanos = Long.MAX_VALUE / 2;
  private long receiveNanos;

  /** Since the latest frame to the client. */
  private long receivedBytes;

  // A client that holds back its output for a stalled shard needs a frame to learn of the end.
  private boolean isRefreshScheduled;
  private boolean isRefreshDue;

  /** The connection and its {@code listener} run on {@code loop}. */
  public ClockedAcceptor(EventLoop loop, FrameClock clock, Listener listener) {
    super(loop, listener);
    this.clock = clock.new Client();
    dueNanos = loop.getNanoTime();
    receiveNanos = dueNanos;
  }

  @Override
  void countMessage(byte[] message) {
    clock.countMessage(Frame.peekGroupId(message));
    receivedBytes += message.length;
  }

  @Override
  void acceptHeader(FrameHeader header) {
    long nowNanos = loop.getNanoTime();
    // A client that has received nothing yet sends no time.
    if (header.timeMicros() != 0) {
      // The client's clock measures a part of it, so a short one can be negative.
      long roundTripNanos = Math.max(0, FrameHeader.subtractTime(nowNanos, header.timeMicros()));
      minRoundTripNanos =
          Math.min(
              roundTripNanos,
              minRoundTripNanos + (nowNanos - receiveNanos) / MINIMUM_DRIFT_DIVISOR);
      // Neither a client's long task nor the wait for a slot shows a queue.
      long idleNanos = 1000L * header.inputDelayMicros() + clock.getSlotNanos() / 2;
      clock.countReceivedFrame(
          Math.max(minRoundTripNanos, roundTripNanos - idleNanos), minRoundTripNanos);
    }
    receiveNanos = nowNanos;
  }

  @Override
  void completeFrame() {
    if (++owedPermitCount >= MIN_OWED_COUNT) {
      scheduleFrame();
    }
  }

  @Override
  boolean hasOutput() {
    return !sources.isEmpty() || hasMessages() || isRefreshDue || owedPermitCount >= MIN_OWED_COUNT;
  }

  @Override
  long trySendFrame(long nowNanos) {
    if (nowNanos - dueNanos >= 0 && hasOutput()) {
      sendDueFrame(nowNanos);
    }
    return nowNanos - dueNanos < 0 ? Math.max(0, dueNanos - loop.getNanoTime()) : UNTIL_NEXT_FRAME;
  }

  private void sendDueFrame(long nowNanos) {
    collectMessages(_ -> false);
    long periodNanos =
        clock.shortenPeriod(clock.countSentFrame(nowNanos), getMessageBytes() + receivedBytes);
    receivedBytes = 0;
    boolean hasPermit = clock.hasPermit();
    long stalledShards = clock.getStalledShards();
    isRefreshDue = false;
    if (stalledShards != 0 && !isRefreshScheduled) {
      isRefreshScheduled = true;
      loop.schedule(PERMIT_RETRY_NANOS, this::refreshHeader);
    }

    sendFrame(
        count ->
            new FrameHeader(
                FrameHeader.addTime(0, loop.getNanoTime()),
                /* inputDelayMicros= */ 0,
                (int) (periodNanos / 1000),
                hasPermit,
                clock.getCongestedShards(),
                stalledShards,
                count));
    owedPermitCount = hasPermit ? Math.max(0, owedPermitCount - 1) : owedPermitCount;
    long slotNanos = clock.getSlotNanos();
    loop.suggestWakeUpInterval(slotNanos - 1);
    dueNanos =
        (nowNanos + (hasPermit ? periodNanos : Math.max(periodNanos, PERMIT_RETRY_NANOS)))
            & -slotNanos;
  }

  private void refreshHeader() {
    isRefreshScheduled = false;
    isRefreshDue = !isClosed();
    scheduleFrame();
  }
}
