package dev.leasehold.transport.clocked;

import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.FrameSource;
import java.util.function.Predicate;

/**
 * An executor's, gateway thread's or other leader's end of a clocked connection. Each frame of the
 * store node permits one frame back, which is sent once no source is busy, or after half a period.
 * Unused permits are kept, so at a low load nothing waits.
 */
final class ClockedClient extends ClockedEndpoint {
  private final Predicate<FrameSource> isHeld = this::isHeld;
  private volatile FrameHeader latestHeader = new FrameHeader(0, 0, 0, false, 0, 0, 0);

  private long arrivalNanos;
  private int inputDelayMicros;

  private int permitCount = FrameHeader.MAX_PERMIT_COUNT;
  private boolean isAwaitingSource;
  private long deadlineNanos;

  ClockedClient(EventLoop loop, Listener listener) {
    super(loop, listener);
  }

  @Override
  public boolean isPeerCongested(int shardId) {
    return FrameHeader.containsShard(latestHeader.congestedShards(), shardId);
  }

  @Override
  void acceptHeader(FrameHeader header) {
    latestHeader = header;
    arrivalNanos = loop.getNanoTime();
    inputDelayMicros = (int) Math.min(Integer.MAX_VALUE, loop.getInputDelayNanos() / 1000);
    permitCount =
        Math.min(FrameHeader.MAX_PERMIT_COUNT, permitCount + (header.hasPermit() ? 1 : 0));
    loop.suggestWakeUpInterval(1000L * header.periodMicros());
  }

  @Override
  void completeFrame() {
    if (hasOutput()) {
      scheduleFrame();
    }
  }

  @Override
  boolean hasOutput() {
    if (permitCount == 0) {
      return false;
    }
    for (FrameSource source : sources) {
      if (!isHeld(source)) {
        return true;
      }
    }
    return hasMessages();
  }

  @Override
  long trySendFrame(long nowNanos) {
    if (permitCount == 0) {
      return UNTIL_NEXT_FRAME;
    }
    if (!isAwaitingSource) {
      deadlineNanos = nowNanos + 500L * latestHeader.periodMicros();
    }
    isAwaitingSource = nowNanos - deadlineNanos < 0 && hasBusySource();
    if (isAwaitingSource) {
      return 0;
    }
    collectMessages(isHeld);
    if (hasMessages()) {

      permitCount--;
      int timeMicros =
          latestHeader.timeMicros() == 0
              ? 0
              : FrameHeader.addTime(latestHeader.timeMicros(), loop.getNanoTime() - arrivalNanos);
      sendFrame(count -> new FrameHeader(timeMicros, inputDelayMicros, 0, false, 0, 0, count));
    }
    return UNTIL_NEXT_FRAME;
  }

  private boolean hasBusySource() {
    for (FrameSource source : sources) {
      if (source.isBusy() && !isHeld(source)) {
        return true;
      }
    }
    return false;
  }

  private boolean isHeld(FrameSource source) {
    return FrameHeader.containsShard(latestHeader.stalledShards(), source.getShardId());
  }
}
