package dev.leasehold.client;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How a feed's consumer continues where its data may differ from the feed. Without a handler, the
 * group stops there, and the consumer logs an error each time that it tries again.
 *
 * @param onGap gets the offsets that are no longer retained, and is retried like a batch
 */
public record FeedOptions(
    @Nullable RestoreHandler restoreHandler, @Nullable Consumer<FeedOptions.Gap> onGap) {
  public static final FeedOptions DEFAULTS = new FeedOptions(null, null);

  /** {@code to} is inclusive. */
  public record Gap(long from, long to) {}

  public FeedOptions withRestoreHandler(RestoreHandler newRestoreHandler) {
    return new FeedOptions(newRestoreHandler, onGap);
  }

  public FeedOptions withGapHandler(Consumer<Gap> newOnGap) {
    return new FeedOptions(restoreHandler, newOnGap);
  }
}
