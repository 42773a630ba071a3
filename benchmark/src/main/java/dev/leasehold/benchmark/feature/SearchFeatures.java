package dev.leasehold.benchmark.feature;

import static dev.leasehold.benchmark.feature.Demand.READ;
import static dev.leasehold.benchmark.feature.Demand.WRITE;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.ledger.LedgerFilter;
import dev.leasehold.admin.ledger.LedgerSearch;
import dev.leasehold.benchmark.feature.client.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;

/** The features that concern all objects of a type, and the search of the ledger. */
final class SearchFeatures {
  /** The sizes of the types {@code crowdSIZE}. */
  static final List<Integer> CROWD_SIZES = List.of(10, 1000, 20_000);

  private static final List<Integer> PAGE_SIZES = List.of(1, 100, 1000);
  private static final int INDEXED_COUNT = CROWD_SIZES.getLast();
  private static final int FOUND_OBJECT_BYTES = 45;
  private static final int LEDGER_ENTRY_BYTES = 250;
  private static final int BATCH_SIZE = 1000;

  static final List<Feature> ALL =
      List.of(
          new Feature(
              "find",
              PAGE_SIZES,
              fixture -> prepareFind(fixture, false),
              size -> READ.addBytes((long) size * FOUND_OBJECT_BYTES)),
          new Feature(
              "script-find",
              PAGE_SIZES,
              fixture -> prepareFind(fixture, true),
              size -> READ.withHops(1).addBytes(2L * size * FOUND_OBJECT_BYTES)),
          // An activation, a turn and a release for each receiver.
          new Feature(
                  "send-to-type",
                  CROWD_SIZES,
                  SearchFeatures::prepareBulkSend,
                  size -> WRITE.withHops(6).addTurns(3 * size))
              .withMaxOperationCount(3),
          new Feature(
                  "ledger-search",
                  List.of(100, 10_000, 200_000),
                  SearchFeatures::prepareLedgerSearch,
                  size -> READ.addBytes((long) size * LEDGER_ENTRY_BYTES))
              .withTransports(Transport.HTTP));

  private SearchFeatures() {}

  /** Reads a page that begins at a random key. */
  private static IntConsumer prepareFind(Fixture fixture, boolean isInScript) {
    String type = fixture.world.importCrowd(INDEXED_COUNT);
    fixture.call(fixture.id, "increment", Map.of());
    return _ -> {
      int from = fixture.random.nextInt(INDEXED_COUNT - fixture.size);
      Map<String, ?> options = Map.of("index", "byRank", "from", from, "limit", fixture.size);
      JsonNode page =
          isInScript
              ? fixture.call(fixture.id, "find", Map.of("type", type, "options", options))
              : fixture.call("leasehold-type/" + type, "find", options);
      JsonNode objects = page.path("objects");
      Fixture.requireEqual(fixture.size, objects.size());
      for (int index = 0; index < fixture.size; index++) {
        Fixture.requireEqual(from + index, objects.path(index).path("key").path(0).longValue());
      }
    };
  }

  /** Lasts until the job is done. After each transport, every receiver's count is checked. */
  private static IntConsumer prepareBulkSend(Fixture fixture) {
    String type = fixture.world.importCrowd(fixture.size);
    int[] sendCount = {0};
    return fixture.prepareEachTransport(
        _ -> {
          fixture.runAfterTransport(() -> requireReceipts(fixture, type, sendCount[0]));
          return _ -> {
            JsonNode progress =
                fixture.call(
                    "leasehold-type/" + type,
                    "sendToType",
                    Map.of("method", "receive", "args", Map.of("tag", fixture.id)));
            String job = progress.path("job").asText();
            while (progress.path("status").asText().equals("running")) {
              progress = fixture.call(job, "getProgress", Map.of());
            }
            Fixture.requireEqual(fixture.size, progress.path("sentCount").longValue());
            sendCount[0]++;
          };
        });
  }

  private static void requireReceipts(Fixture fixture, String type, int expected) {
    fixture.call(fixture.id, "increment", Map.of());
    for (int from = 0; from < fixture.size; from += BATCH_SIZE) {
      int to = Math.min(fixture.size, from + BATCH_SIZE);
      fixture.waitForResult(
          to - from,
          "countReceivers",
          Map.of("type", type, "from", from, "to", to, "count", expected));
    }
  }

  /** Finds the one entry of an object among {@code fixture.size} entries of a period. */
  private static IntConsumer prepareLedgerSearch(Fixture fixture) {
    fixture.world.deployScripts(/* publishesLedger= */ true);
    fixture.runAfterTransport(() -> fixture.world.deployScripts(/* publishesLedger= */ false));
    var filter =
        new LedgerFilter(
            System.currentTimeMillis(), Long.MAX_VALUE, fixture.formatPeerId(0), null, null, null);
    fixture.fillObject("mintCoins", fixture.size - 1, "");
    fixture.call(fixture.formatPeerId(0), "mintCoins", Map.of("from", 6, "to", 7));
    fixture.waitForValue(7, () -> sumAmounts(fixture, filter));
    return _ -> Fixture.requireEqual(7, sumAmounts(fixture, filter));
  }

  private static long sumAmounts(Fixture fixture, LedgerFilter filter) {
    List<JsonNode> entries = new ArrayList<>();
    try {
      LedgerSearch.searchEntries(fixture.cluster.getAdminClient(), filter, entries::add);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted while searching the ledger", e);
    }
    return entries.stream().mapToLong(entry -> entry.at("/data/amount").longValue()).sum();
  }
}
