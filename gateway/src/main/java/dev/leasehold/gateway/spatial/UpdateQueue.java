package dev.leasehold.gateway.spatial;

import dev.leasehold.transport.EventLoop;
import java.util.ArrayDeque;

/**
 * Updates the observers of one gateway thread in short slices. All zones end their frames together,
 * and the thread's other clients must not wait for the whole burst.
 */
public final class UpdateQueue {
  /** With their socket writes, these take about half a millisecond. */
  private static final int OBSERVERS_PER_SLICE = 48;

  final EventLoop loop;
  private final ArrayDeque<Observer> observers = new ArrayDeque<>();

  public UpdateQueue(EventLoop loop) {
    this.loop = loop;
  }

  void addObserver(Observer observer) {
    if (!observer.isQueued) {
      observer.isQueued = true;
      if (observers.isEmpty()) {
        loop.execute(this::runSlice);
      }
      observers.addLast(observer);
    }
  }

  private void runSlice() {
    // The first one stays in the queue while it runs, so that it cannot start a second slice.
    for (int count = 0; count < OBSERVERS_PER_SLICE && !observers.isEmpty(); count++) {
      Observer observer = observers.getFirst();
      observer.isQueued = false;
      observer.sendChanges();
      observers.removeFirst();
    }
    if (!observers.isEmpty()) {
      // A timer, unlike a task, lets the loop read its sockets first.
      loop.schedule(0, this::runSlice);
    }
  }
}
