package dev.leasehold.object.schedule;

import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.Tag;

/** One logged change of a {@link Schedule}. Times are wall-clock milliseconds. */
public sealed interface ScheduleChange
    permits ScheduleChange.SetTicks,
        ScheduleChange.CompleteTick,
        ScheduleChange.RemoveTimer,
        ScheduleChange.SetProbeCount,
        ScheduleChange.SetCreatorTypes,
        ObjectTimer {
  Codec<ScheduleChange> CODEC = Codec.of(ScheduleChange.class);

  @Tag(0)
  record SetTicks(
      boolean isStopped,
      int intervalMillis,
      long nextTickMillis,
      long lastTickMillis,
      long elapsedMillis,
      @Added long lastAttemptMillis,
      @Added long clockOffsetMillis,
      @Added int clockGeneration)
      implements ScheduleChange {}

  /** The usual change, in 2 or 3 bytes: the planned tick ran {@code latenessMillis} late. */
  @Tag(1)
  record CompleteTick(long latenessMillis) implements ScheduleChange {}

  @Tag(3)
  record RemoveTimer(String name) implements ScheduleChange {}

  @Tag(4)
  record SetProbeCount(int probeCount) implements ScheduleChange {}

  @Tag(5)
  record SetCreatorTypes(long creatorTypes) implements ScheduleChange {}
}
