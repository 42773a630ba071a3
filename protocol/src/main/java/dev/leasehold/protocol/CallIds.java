package dev.leasehold.protocol;

import java.util.HexFormat;
import java.util.Locale;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * A UUIDv7 call ID is retained for {@link #RETENTION_MILLIS} after its timestamp; any other ID is
 * retained permanently.
 */
public final class CallIds {
  public static final long RETENTION_MILLIS = 600_000;
  public static final int MAX_LENGTH = 256;

  /** The timestamp of an ID that is not a UUIDv7. No watermark passes it. */
  public static final long PERMANENT = Long.MAX_VALUE;

  private static final Pattern QUOTED_STRING = Pattern.compile("\"(?:[^\"\\\\]|\\\\[\"\\\\])++\"");
  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)");

  private CallIds() {}

  public static String createUuidV7(long timeMillis, RandomGenerator random) {
    return new UUID(
            (timeMillis << 16) | 0x7000 | random.nextInt(0x1000),
            (random.nextLong() >>> 2) | Long.MIN_VALUE)
        .toString();
  }

  /**
   * Returns the spelling under which a call is saved: without the quotes of an RFC 8941 string,
   * which the Idempotency-Key header may have, and in lower case if it is a UUID. Idempotent.
   */
  public static String normalize(String callId) {
    if (callId.startsWith("\"") && QUOTED_STRING.matcher(callId).matches()) {
      return normalize(ESCAPE.matcher(callId.substring(1, callId.length() - 1)).replaceAll("$1"));
    }
    return isUuid(callId) ? callId.toLowerCase(Locale.ROOT) : callId;
  }

  /** Returns the timestamp of a UUIDv7, or {@link #PERMANENT}. */
  public static long getTimestampMillis(String callId) {
    if (!isUuid(callId) || callId.charAt(14) != '7' || "89abAB".indexOf(callId.charAt(19)) < 0) {
      return PERMANENT;
    }
    return (HexFormat.fromHexDigitsToLong(callId, 0, 8) << 16)
        | HexFormat.fromHexDigitsToLong(callId, 9, 13);
  }

  private static boolean isUuid(String callId) {
    if (callId.length() != 36) {
      return false;
    }
    for (int index = 0; index < 36; index++) {
      char next = callId.charAt(index);
      boolean isSeparator = index == 8 || index == 13 || index == 18 || index == 23;
      if (isSeparator ? next != '-' : !HexFormat.isHexDigit(next)) {
        return false;
      }
    }
    return true;
  }
}
