package dev.leasehold.admin.archive;

import dev.leasehold.store.storage.CorruptDataException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Function;

/** The cuts of an archive as of one moment. A follower may be writing to it. */
public final class Archive {
  /** A cut stands for this long after its time, so one that is late leaves no gap. */
  private static final Duration MAX_CUT_AGE = Retention.MAX_INTERVAL.multipliedBy(2);

  private final ArchiveFiles files;
  private final ArchiveFiles.Index index;
  private final NavigableMap<Long, Long> cutTimes;
  private final Function<Instant, String> timeFormatter;

  /** {@code first} and {@code last} are the times of cuts. */
  public record Period(Instant first, Instant last, int cutCount) {}

  /** {@code timeFormatter} writes the times in error messages. */
  public Archive(Path directory, Function<Instant, String> timeFormatter) throws IOException {
    this.timeFormatter = timeFormatter;
    files = new ArchiveFiles(directory);
    index = files.readIndex();
    if (index.lastCut() == 0) {
      throw new IOException(directory + " has no complete cut yet");
    }
    cutTimes = files.listCutTimes(index);
  }

  public static boolean isArchive(Path directory) {
    return new ArchiveFiles(directory).hasIndex();
  }

  /** Returns the periods without a gap, oldest first. */
  public List<Period> listPeriods() {
    List<Period> periods = new ArrayList<>();
    cutTimes.forEach(
        (number, timeMillis) -> {
          Instant time = Instant.ofEpochMilli(timeMillis);
          if (cutTimes.containsKey(number - 1) && coversTime(periods.getLast().last(), time)) {
            Period previous = periods.removeLast();
            periods.add(new Period(previous.first(), time, previous.cutCount() + 1));
          } else {
            periods.add(new Period(time, time, 1));
          }
        });
    return periods;
  }

  private static boolean coversTime(Instant cutTime, Instant time) {
    return Duration.between(cutTime, time).compareTo(MAX_CUT_AGE) <= 0;
  }

  public CutReader openLatestCut() throws IOException {
    return openCut(index.lastCut());
  }

  /** Opens the last cut that has no write from after {@code time}. */
  public CutReader openCutAt(Instant time) throws IOException {
    long number = index.firstCut() - 1;
    for (Map.Entry<Long, Long> cut : cutTimes.entrySet()) {
      if (!Instant.ofEpochMilli(cut.getValue()).isAfter(time)) {
        number = cut.getKey();
      }
    }
    // The next cut must be known to be too late.
    Instant next = number < index.lastCut() ? getTime(number + 1) : null;
    if (number < index.firstCut()) {
      throw createOutsideError(time, "before its first cut, of " + formatTime(index.firstCut()));
    }
    if (!coversTime(getTime(number), time)) {
      throw createOutsideError(
          time,
          next == null
              ? "after its last cut, of " + formatTime(number)
              : "in the gap between its cuts of %s and %s"
                  .formatted(formatTime(number), formatTime(number + 1)));
    }
    return openCut(number);
  }

  private CutReader openCut(long number) throws IOException {
    return new CutReader(files, files.readCut(number, getTime(number).toEpochMilli()));
  }

  private Instant getTime(long number) throws CorruptDataException {
    Long timeMillis = cutTimes.get(number);
    if (timeMillis == null) {
      throw new CorruptDataException(
          "%s is missing"
              .formatted(files.getCutDirectory().resolve("%08d-*.cut".formatted(number))));
    }
    return Instant.ofEpochMilli(timeMillis);
  }

  private String formatTime(long number) throws CorruptDataException {
    return timeFormatter.apply(getTime(number));
  }

  private IOException createOutsideError(Instant time, String position) {
    return new IOException(
        "%s is outside the archive %s: it is %s"
            .formatted(timeFormatter.apply(time), files.directory(), position));
  }
}
