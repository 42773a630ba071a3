package dev.leasehold.admin.ledger;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.AdminException;
import dev.leasehold.admin.client.RetryPolicy;
import dev.leasehold.admin.concurrent.TaskGroup;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.release.RuntimeTypes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/**
 * Searches the ledger feed without a consumer group. It reads only the segments whose times overlap
 * the filter's.
 */
public final class LedgerSearch {
  private static final String FEED_ID = RuntimeTypes.FEED.name() + "/" + RuntimeTypes.LEDGER_TOPIC;
  private static final int PARALLEL_SEGMENT_COUNT = 16;
  private static final RetryPolicy RETRY_POLICY = new RetryPolicy(5, Duration.ofMillis(500));

  private final Feed feed;
  private final LedgerFilter filter;
  private volatile boolean isComplete = true;

  /** The reads of the ledger's queue. */
  public interface Feed {
    JsonNode readState() throws IOException, InterruptedException;

    /** Returns the texts of one segment, or JSON's null if they are no longer retained. */
    JsonNode readEntries(long fromOffset, long toOffset) throws IOException, InterruptedException;
  }

  private record Segment(long fromOffset, long toOffset) {}

  private LedgerSearch(Feed feed, LedgerFilter filter) {
    this.feed = feed;
    this.filter = filter;
  }

  /** As the other overload, on a live cluster. */
  public static boolean searchEntries(
      AdminClient client, LedgerFilter filter, Predicate<JsonNode> visitor)
      throws IOException, InterruptedException {
    return searchEntries(new LiveFeed(client), filter, visitor);
  }

  /**
   * Passes the matching entries to {@code visitor} in the feed's order, until it returns false.
   * Returns false if the retention may have removed some.
   */
  public static boolean searchEntries(Feed feed, LedgerFilter filter, Predicate<JsonNode> visitor)
      throws IOException, InterruptedException {
    LedgerSearch search = new LedgerSearch(feed, filter);
    search.visitEntries(visitor);
    return search.isComplete;
  }

  private void visitEntries(Predicate<JsonNode> visitor) throws IOException, InterruptedException {
    JsonNode state = feed.readState();
    for (List<Segment> batch :
        selectSegments(state).stream()
            .gather(Gatherers.windowFixed(PARALLEL_SEGMENT_COUNT))
            .toList()) {
      Map<Long, List<JsonNode>> matches = new ConcurrentSkipListMap<>();
      try (TaskGroup tasks = new TaskGroup(batch.size())) {
        tasks.runForEach(
            batch,
            segment ->
                matches.put(
                    segment.fromOffset,
                    selectEntries(feed.readEntries(segment.fromOffset, segment.toOffset))));
      }
      if (!matches.values().stream().flatMap(List::stream).allMatch(visitor)) {
        return;
      }
    }
    for (JsonNode entry : selectEntries(state.path("tail"))) {
      if (!visitor.test(entry)) {
        return;
      }
    }
  }

  private List<Segment> selectSegments(JsonNode state) {
    JsonNode segments = state.path("segments");
    long tailOffset = state.path("tailOffset").asLong();
    isComplete =
        segments.path(0).path("from").asLong(tailOffset) == 0
            || filter.sinceMillis() > segments.path(0).path("lastTimeMs").asLong(Long.MAX_VALUE);
    List<Segment> selected = new ArrayList<>();
    for (int index = 0; index < segments.size(); index++) {
      JsonNode segment = segments.path(index);
      // Version 0.4.0 stored no times.
      if (filter.overlapsPeriod(
          segment.path("firstTimeMs").asLong(0),
          segment.path("lastTimeMs").asLong(Long.MAX_VALUE))) {
        selected.add(
            new Segment(
                segment.path("from").asLong(),
                segments.path(index + 1).path("from").asLong(tailOffset)));
      }
    }
    return selected;
  }

  private List<JsonNode> selectEntries(JsonNode texts) throws IOException {
    if (texts.isNull()) {
      isComplete = false;
    }
    List<JsonNode> entries = new ArrayList<>();
    for (JsonNode text : texts) {
      JsonNode entry = AdminClient.JSON.readTree(text.asText());
      if (filter.matchesEntry(entry)) {
        entries.add(entry);
      }
    }
    return entries;
  }

  private record LiveFeed(AdminClient client) implements Feed {
    @Override
    public JsonNode readState() throws IOException, InterruptedException {
      try {
        return RETRY_POLICY.sendWithRetries(() -> client.inspect(FEED_ID)).path("state");
      } catch (AdminException error) {
        if (error.getStatus() == ErrorCode.NOT_FOUND.getHttpStatus()) {
          throw new IOException(
              "the ledger has no entry; it needs {\"publishLedger\": true} in leasehold.json",
              error);
        }
        throw error;
      }
    }

    @Override
    public JsonNode readEntries(long fromOffset, long toOffset)
        throws IOException, InterruptedException {
      try {
        return RETRY_POLICY
            .sendWithRetries(
                () ->
                    client.call(FEED_ID, "read", Map.of("from", fromOffset, "to", toOffset), null))
            .path("result");
      } catch (AdminException error) {
        if (error.getProblem().path("reason").asText().equals("segment_changed")) {
          return AdminClient.JSON.nullNode();
        }
        throw error;
      }
    }
  }
}
