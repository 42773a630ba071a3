package dev.leasehold.protocol;

import java.util.HexFormat;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * A UUIDv7 call ID is retained for {@link #RETENTION_MILLIS} after its timestamp; any other ID is
 * retained permanently.
 */
public final class CallIds {
  public static final long RETENTION_MILLIS = 600_000;
  public static final int MAX_LENGTH = 256;

  /** The timestamp of an ID that is not a UUIDv7. No watermark passes it. */
  public static final long PERMANENT = Long.MAX_VALUE;

  private CallIds() {}

  public static String createUuidV7(long timeMillis, RandomGenerator random) {
    return new UUID(
            (timeMillis << 16) | 0x7000 | random.nextInt(0x1000),
            (random.nextLong() >>> 2) | Long.MIN_VALUE)
        .toString();
  }

  /** Returns the timestamp of a UUIDv7, or {@link #PERMANENT}. */
  public static long getTimestampMillis(String callId) {
    if (callId.length() != 36
        || callId.charAt(14) != '7'
        || "89abAB".indexOf(callId.charAt(19)) < 0) {
      return PERMANENT;
    }
    long timestamp = 0;
    for (int index = 0; index < 36; index++) {
      char next = callId.charAt(index);
      if (index == 8 || index == 13 || index == 18 || index == 23) {
        if (next != '-') {
          return PERMANENT;
        }
      } else if (!HexFormat.isHexDigit(next)) {
        return PERMANENT;
      } else if (index < 13) {
        timestamp = (timestamp << 4) | HexFormat.fromHexDigit(next);
      }
    }
    return timestamp;
  }
}
