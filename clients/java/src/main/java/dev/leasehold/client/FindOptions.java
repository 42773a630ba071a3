package dev.leasehold.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects a page of an index. Each bound is the leading parts of a key: nulls, booleans, numbers
 * and strings. An absent option is null.
 *
 * @param prefix only keys that begin with these parts
 * @param from only keys from this one on
 * @param to only keys below this one
 * @param reverse whether to begin at the highest key
 * @param limit 1 to 1000
 * @param cursor that of the previous page
 */
public record FindOptions(
    @Nullable List<?> prefix,
    @Nullable List<?> from,
    @Nullable List<?> to,
    boolean reverse,
    int limit,
    @Nullable String cursor) {
  public static final FindOptions DEFAULTS = new FindOptions(null, null, null, false, 100, null);

  public FindOptions withPrefix(@Nullable List<?> parts) {
    return new FindOptions(parts, from, to, reverse, limit, cursor);
  }

  public FindOptions withRange(@Nullable List<?> fromParts, @Nullable List<?> toParts) {
    return new FindOptions(prefix, fromParts, toParts, reverse, limit, cursor);
  }

  public FindOptions withReverse(boolean isReverse) {
    return new FindOptions(prefix, from, to, isReverse, limit, cursor);
  }

  public FindOptions withLimit(int newLimit) {
    return new FindOptions(prefix, from, to, reverse, newLimit, cursor);
  }

  public FindOptions withCursor(@Nullable String newCursor) {
    return new FindOptions(prefix, from, to, reverse, limit, newCursor);
  }
}
