package dev.leasehold.protocol;

import org.jspecify.annotations.Nullable;

/** Object IDs are strings of the form {@code type/key}. */
public final class ObjectIds {
  public static final int MAX_LENGTH = 256;
  public static final String SYNTAX =
      "type/key with at most "
          + MAX_LENGTH
          + " characters, a type of letters, digits, '_' or '-', and a key without '/' or control characters";

  private ObjectIds() {}

  /** Returns whether {@code objectId} follows {@link #SYNTAX} and survives encoding as UTF-8. */
  public static boolean isValid(String objectId) {
    int separator = objectId.indexOf('/');
    if (separator < 1 || separator == objectId.length() - 1 || objectId.length() > MAX_LENGTH) {
      return false;
    }
    for (int index = 0; index < separator; index++) {
      char next = objectId.charAt(index);
      if (next > 127 || !(Character.isLetterOrDigit(next) || next == '_' || next == '-')) {
        return false;
      }
    }
    int index = separator + 1;
    while (index < objectId.length()) {
      int next = objectId.codePointAt(index);
      if (next == '/'
          || Character.isISOControl(next)
          || (next >= Character.MIN_SURROGATE && next <= Character.MAX_SURROGATE)) {
        return false;
      }
      index += Character.charCount(next);
    }
    return true;
  }

  /**
   * Returns why no new object may have the valid ID {@code objectId}, or null. Stored objects with
   * such an ID remain usable.
   */
  public static @Nullable String findCreationError(String objectId) {
    return objectId.endsWith("/.") || objectId.endsWith("/..")
        ? objectId + " cannot be created, because a URL cannot contain the key '.' or '..'"
        : null;
  }

  public static String getType(String objectId) {
    return objectId.substring(0, objectId.indexOf('/'));
  }

  /** Returns a well-mixed hash. It selects the shard, so it is part of the stored format. */
  public static long computeHash(String objectId) {
    long hash = objectId.hashCode() * 0x9E3779B97F4A7C15L;
    hash = (hash ^ (hash >>> 32)) * 0xD6E8FEB86659FD93L;
    return hash ^ (hash >>> 32);
  }

  /**
   * Returns the text between the first '{' and the next '}', or null if there is none or it is
   * empty.
   */
  public static @Nullable String findPartitionKey(String objectId) {
    int start = objectId.indexOf('{') + 1;
    int end = start == 0 ? -1 : objectId.indexOf('}', start);
    return end > start ? objectId.substring(start, end) : null;
  }
}
