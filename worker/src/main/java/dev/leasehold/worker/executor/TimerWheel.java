package dev.leasehold.worker.executor;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Wakes activations, with one slot for each millisecond of uptime. A wake-up is only a hint: the
 * activation then reads the wall clock and asks for its next one. Delays are capped, so a jump of
 * the wall clock is noticed within {@link #MAX_DELAY_MILLIS}.
 */
final class TimerWheel {
  static final long NEVER = Long.MAX_VALUE;
  static final long MAX_DELAY_MILLIS = 5_000;
  private static final int SLOT_COUNT = 8192;

  /** Capped delays are rounded to this, so that idle objects do not wake the thread one by one. */
  private static final long COARSE_MILLIS = 256;

  private final Int2ObjectOpenHashMap<List<Activation>> slots = new Int2ObjectOpenHashMap<>();
  private final BitSet occupiedSlots = new BitSet(SLOT_COUNT);

  /** Every slot up to this time has been emptied. */
  private long currentMillis;

  /** Wakes {@code activation} after {@code delayMillis}, unless it is to be woken earlier. */
  void add(Activation activation, long nowMillis, long delayMillis) {
    long timeMillis =
        delayMillis < MAX_DELAY_MILLIS
            ? nowMillis + delayMillis
            : (nowMillis + MAX_DELAY_MILLIS) / COARSE_MILLIS * COARSE_MILLIS;
    timeMillis = Math.clamp(timeMillis, currentMillis + 1, currentMillis + SLOT_COUNT - 1);
    if (activation.planWakeUp(timeMillis)) {
      int index = (int) (timeMillis % SLOT_COUNT);
      if (!occupiedSlots.get(index)) {
        occupiedSlots.set(index);
        slots.put(index, new ArrayList<>());
      }
      slots.get(index).add(activation);
    }
  }

  /** Returns the time of the earliest wake-up, or {@link #NEVER}. */
  long getNextTimeMillis() {
    int startIndex = (int) (currentMillis % SLOT_COUNT);
    int index = occupiedSlots.nextSetBit(startIndex);
    if (index < 0) {
      index = occupiedSlots.nextSetBit(0);
    }
    return index < 0 ? NEVER : currentMillis + Math.floorMod(index - startIndex, SLOT_COUNT);
  }

  void advanceTo(long nowMillis, Consumer<Activation> onDue) {
    for (long time = getNextTimeMillis(); time <= nowMillis; time = getNextTimeMillis()) {
      currentMillis = time;
      int index = (int) (time % SLOT_COUNT);
      occupiedSlots.clear(index);
      for (Activation activation : slots.remove(index)) {
        if (activation.consumeWakeUp(time)) {
          onDue.accept(activation);
        }
      }
    }
    currentMillis = nowMillis;
  }
}
