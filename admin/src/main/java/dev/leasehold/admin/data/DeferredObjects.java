package dev.leasehold.admin.data;

import dev.leasehold.object.audit.AssetAudit;
import dev.leasehold.object.audit.IdTable;
import dev.leasehold.object.exchange.ExchangeAgent;
import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.shard.ObjectImage;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The objects of an export whose position in the file is known only once the audit has settled the
 * cut's open exchanges. Their images wait in a spool. Objects are indexes of the audit, and only
 * {@link #addObject} may precede its report.
 */
final class DeferredObjects {
  private static final Codec<ObjectImage> IMAGE_CODEC = Codec.of(ObjectImage.class);

  /** The audit's settlement changes {@code ledger}. */
  private record OpenObject(AssetLedger ledger, boolean existsInCut) {}

  private final Spool spool;
  private final AssetAudit audit;
  private final IdTable ids;
  private final IntArrayList indexes = new IntArrayList();
  private final Int2ObjectMap<OpenObject> openObjects = new Int2ObjectLinkedOpenHashMap<>();
  private long[] imageOffsets = {};
  private int[] imageLengths = {};

  DeferredObjects(Spool spool, AssetAudit audit) {
    this.spool = spool;
    this.audit = audit;
    this.ids = audit.getIds();
  }

  void addObject(int index, AuditedObject object) throws IOException {
    Spool.Slice slice = spool.appendValue(IMAGE_CODEC.encode(object.image()));
    indexes.add(index);
    imageOffsets = LongArrays.grow(imageOffsets, index + 1);
    imageLengths = IntArrays.grow(imageLengths, index + 1);
    imageOffsets[index] = slice.offset();
    imageLengths[index] = slice.length();
    ExchangeAgent exchanges = object.log().getExchanges();
    if (exchanges.hasOpenWork()) {
      openObjects.put(index, new OpenObject(exchanges.getLedger(), object.exists()));
    }
  }

  /** Lists the objects that the settlement has destroyed. */
  List<String> listDestroyedIds() {
    return openObjects.int2ObjectEntrySet().stream()
        .filter(entry -> entry.getValue().existsInCut() && !audit.containsObject(entry.getIntKey()))
        .map(entry -> ids.getId(entry.getIntKey()))
        .toList();
  }

  /**
   * Returns the objects that exist: those without a holder in the order of their addition, and then
   * the items by their holder's ID, oldest first.
   */
  int[] sortByHolder() {
    IntArrayList objects = listInInventoryOrder();
    int[] holders = objects.intStream().map(this::findHolder).toArray();
    // First each holder's item count, and then the index of its next item in the result.
    int[] counters = new int[ids.getEndIndex()];
    for (int holder : holders) {
      counters[holder]++;
    }
    int[] sortedHolders =
        IntStream.range(IdTable.NONE + 1, counters.length)
            .parallel()
            .filter(holder -> counters[holder] > 0)
            .mapToObj(ids::getId)
            .sorted()
            .mapToInt(ids::findIndex)
            .toArray();
    int startIndex = counters[IdTable.NONE];
    counters[IdTable.NONE] = 0;
    for (int holder : sortedHolders) {
      int itemCount = counters[holder];
      counters[holder] = startIndex;
      startIndex += itemCount;
    }
    int[] sorted = new int[holders.length];
    for (int position = 0; position < holders.length; position++) {
      sorted[counters[holders[position]]++] = objects.getInt(position);
    }
    return sorted;
  }

  int countBytes(int index) {
    return imageLengths[index];
  }

  /** Callable from any thread. */
  ObjectImage readImage(int index) throws IOException {
    return IMAGE_CODEC.decode(
        spool.readValue(new Spool.Slice(imageOffsets[index], imageLengths[index])));
  }

  /**
   * Returns the object's ledger after the settlement. {@code log} is that of its image. Callable
   * from any thread.
   */
  AssetLedger settleLedger(int index, ObjectLog log) {
    OpenObject open = openObjects.get(index);
    AssetLedger ledger = open == null ? log.getExchanges().getLedger() : open.ledger();
    audit.updateHolder(index, ledger);
    return ledger;
  }

  /** Those that no inventory lists come last. */
  private IntArrayList listInInventoryOrder() {
    boolean[] isRemaining = new boolean[ids.getEndIndex()];
    indexes.forEach(index -> isRemaining[index] = audit.containsObject(index));
    IntArrayList objects = new IntArrayList(indexes.size());
    for (IntList candidates : List.of(audit.getListedItems(), indexes)) {
      candidates.forEach(
          index -> {
            if (isRemaining[index]) {
              isRemaining[index] = false;
              objects.add(index);
            }
          });
    }
    return objects;
  }

  private int findHolder(int index) {
    OpenObject open = openObjects.get(index);
    String holder = open == null ? null : open.ledger().getHolder();
    return holder == null || audit.getHolder(index) != IdTable.NONE
        ? audit.getHolder(index)
        : ids.addId(holder);
  }
}
