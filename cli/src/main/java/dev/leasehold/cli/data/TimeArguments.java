package dev.leasehold.cli.data;

import java.time.Clock;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads past times and durations as people type them. A text with two plausible meanings is refused
 * with an {@link IllegalArgumentException} that shows how to write each.
 */
public final class TimeArguments {
  public static final String EXAMPLES =
      "14:00, 'yesterday 2:30pm', '10 minutes ago' or '2027-01-10 14:00:30 UTC'";

  private static final Pattern DURATION_PART =
      Pattern.compile(
          "\\s*(\\d{1,9})\\s*(d|days?|h|hrs?|hours?|m|mins?|minutes?|s|secs?|seconds?)(?![a-z])");
  private static final Pattern RELATIVE_TIME = Pattern.compile("-?(.+?)(?:\\s+ago)?");
  private static final Pattern UNIX_TIME = Pattern.compile("@?(\\d{10}|\\d{13})");
  private static final Pattern LOCAL_DATE =
      Pattern.compile("\\d{1,2}[/.-]\\d{1,2}[/.-].*|\\d{1,2}/.*");
  private static final Pattern DATE_TIME =
      Pattern.compile(
          """
          (?: (?<day> today | yesterday | \\d{4}-\\d\\d-\\d\\d ) (?: t | \\s+ (?:at\\s+)? | $ ) )?
          (?: (?<hour> \\d\\d? ) (?<rest> :\\d\\d (?: :\\d\\d (?: \\.\\d{1,9} )? )? )?
              \\s* (?<meridiem> [ap]m\\b )? )?
          \\s* (?<zone> [a-z+-] \\S* )?
          """,
          Pattern.COMMENTS | Pattern.CASE_INSENSITIVE);
  private static final DateTimeFormatter FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSS xxx");
  private static final int HALF_DAY_HOURS = 12;

  private final Clock clock;

  /** A time without a zone is in that of {@code clock}. */
  public TimeArguments(Clock clock) {
    this.clock = clock;
  }

  public static TimeArguments createLocal() {
    return new TimeArguments(Clock.system(ZoneId.systemDefault()));
  }

  /** Returns a text that {@link #parseTime} reads back. */
  public String formatTime(Instant time) {
    return FORMAT.format(time.atZone(clock.getZone()));
  }

  /** Reads {@code 90s}, {@code 1h30m} or {@code 2 days}; {@code option} names it in an error. */
  public static Duration parseDuration(String option, String text) {
    Duration duration = findDuration(text.strip().toLowerCase(Locale.ROOT));
    if (duration == null) {
      throw new IllegalArgumentException(
          "%s (%s) must be a duration such as 90s, 12h or 7d".formatted(option, text));
    }
    return duration;
  }

  private static @Nullable Duration findDuration(String text) {
    Duration sum = Duration.ZERO;
    Matcher part = DURATION_PART.matcher(text);
    while (part.lookingAt()) {
      String unit = part.group(2).substring(0, 1);
      sum = sum.plus(Duration.parse((unit.equals("d") ? "P" : "PT") + part.group(1) + unit));
      if (part.end() == text.length()) {
        return sum;
      }
      part.region(part.end(), text.length());
    }
    return null;
  }

  /** Refuses a future time. {@code option} names the text in an error. */
  public Instant parseTime(String option, String text) {
    Instant now = clock.instant();
    Instant time;
    try {
      time = parseText(text.strip(), now);
    } catch (IllegalArgumentException | DateTimeException error) {
      throw new IllegalArgumentException(
          "%s '%s': %s".formatted(option, text, error.getMessage()), error);
    }
    if (time.isAfter(now)) {
      throw new IllegalArgumentException(
          "%s '%s' means %s, which is in the future; it is now %s. Add a date, 'yesterday' or a time zone"
              .formatted(option, text, formatTime(time), formatTime(now)));
    }
    return time;
  }

  private Instant parseText(String text, Instant now) {
    String lowerCase = text.toLowerCase(Locale.ROOT);
    if (lowerCase.equals("now")) {
      return now;
    }
    Matcher relative = RELATIVE_TIME.matcher(lowerCase);
    Duration age = relative.matches() ? findDuration(relative.group(1)) : null;
    if (age != null) {
      return now.minus(age);
    }
    Matcher unix = UNIX_TIME.matcher(text);
    if (unix.matches()) {
      long number = Long.parseLong(unix.group(1));
      return unix.group(1).length() == 10
          ? Instant.ofEpochSecond(number)
          : Instant.ofEpochMilli(number);
    }
    if (LOCAL_DATE.matcher(text).matches()) {
      throw new IllegalArgumentException(
          "the order of day and month is ambiguous; write the date as YYYY-MM-DD");
    }
    Matcher parts = DATE_TIME.matcher(text);
    if (!parts.matches() || (parts.group("day") == null && parts.group("hour") == null)) {
      throw new IllegalArgumentException("expected a time such as " + EXAMPLES);
    }
    ZoneId zone = parts.group("zone") == null ? clock.getZone() : parseZone(parts.group("zone"));
    LocalDate date = parseDate(parts.group("day"), LocalDate.ofInstant(now, zone));
    LocalDateTime local = date.atTime(parseTimeOfDay(parts));
    boolean mayMeanAfternoon =
        parts.group("hour").matches("[1-9]") && parts.group("meridiem") == null;
    LocalDateTime afternoon = local.plusHours(HALF_DAY_HOURS);
    if (mayMeanAfternoon && !afternoon.atZone(zone).toInstant().isAfter(now)) {
      throw new IllegalArgumentException(
          "the hour is ambiguous; write %s or %s"
              .formatted(local.toLocalTime(), afternoon.toLocalTime()));
    }
    return resolveLocalTime(local, zone);
  }

  private static LocalDate parseDate(@Nullable String text, LocalDate today) {
    return switch (text == null ? "today" : text.toLowerCase(Locale.ROOT)) {
      case "today" -> today;
      case "yesterday" -> today.minusDays(1);
      default -> LocalDate.parse(text);
    };
  }

  private static LocalTime parseTimeOfDay(Matcher parts) {
    String meridiem = parts.group("meridiem");
    String rest = parts.group("rest");
    if (parts.group("hour") == null || (rest == null && meridiem == null)) {
      throw new IllegalArgumentException(
          "the time of day is ambiguous; write it as 00:00, 14:30 or 2pm");
    }
    int hour = Integer.parseInt(parts.group("hour"));
    if (meridiem != null) {
      if (hour < 1 || hour > HALF_DAY_HOURS) {
        throw new IllegalArgumentException("an hour with am or pm must be from 1 to 12");
      }
      hour = hour % HALF_DAY_HOURS + (meridiem.equalsIgnoreCase("pm") ? HALF_DAY_HOURS : 0);
    }
    return LocalTime.parse("%02d%s".formatted(hour, rest == null ? ":00" : rest));
  }

  private static ZoneId parseZone(String text) {
    String upperCase = text.toUpperCase(Locale.ROOT);
    if (upperCase.matches("Z|(UTC|GMT)?([+-].*)?")) {
      return ZoneId.of(upperCase);
    }
    // CST and IST each name several zones, and people write CET in summer too.
    if (!text.contains("/")) {
      throw new IllegalArgumentException(
          "the time zone %s is ambiguous or unknown; write UTC, an offset such as +01:00, or a name such as Europe/Berlin"
              .formatted(text));
    }
    return ZoneId.of(text);
  }

  private static Instant resolveLocalTime(LocalDateTime local, ZoneId zone) {
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(local);
    if (offsets.isEmpty()) {
      throw new IllegalArgumentException("the clocks of " + zone + " skipped that time");
    }
    if (offsets.size() > 1) {
      throw new IllegalArgumentException(
          "it is ambiguous, because the clocks of %s showed it twice; add %s for the first or %s for the second"
              .formatted(zone, offsets.getFirst(), offsets.getLast()));
    }
    return local.toInstant(offsets.getFirst());
  }
}
