package dev.leasehold.admin.data;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.concurrent.TaskGroup;
import dev.leasehold.admin.data.ImportIndex.Entry;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ShardRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps custody consistent where an import meets objects that the cluster has already, which it
 * never overwrites.
 */
final class ExistingObjects {

  private static final Duration NOTIFICATION_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** An inspection activates its object, so more items than this are read from a cut instead. */
  private static final int MAX_INSPECTED_ITEM_COUNT = 100;

  private final AdminClient adminClient;
  private final Consumer<String> progressListener;
  private final DataClient client;
  private final ImportIndex index;
  private final Set<String> objectIds = ConcurrentHashMap.newKeySet();
  private final Set<String> destroyedIds = ConcurrentHashMap.newKeySet();
  private final SortedSet<String> unimportedIds = new ConcurrentSkipListSet<>();
  private final Set<String> verifiedItems = ConcurrentHashMap.newKeySet();

  ExistingObjects(AdminClient adminClient, ImportIndex index, Consumer<String> progressListener) {
    this.adminClient = adminClient;
    this.progressListener = progressListener;
    this.client = new DataClient(adminClient);
    this.index = index;
  }

  boolean containsObject(@Nullable String objectId) {
    return objectId != null && objectIds.contains(objectId);
  }

  void addObjects(Collection<String> existingIds) {
    objectIds.addAll(existingIds);
  }

  /**
   * Looks up the objects and holders of the import, and refuses an item that could not get its
   * holder.
   */
  void checkBeforeImport() throws IOException, InterruptedException {
    checkQueues();
    List<String> linkedIds = new ArrayList<>(index.listObjectIds());
    index.getInventories().keySet().stream()
        .filter(holder -> !index.containsObject(holder))
        .forEach(linkedIds::add);
    findObjects(linkedIds);
    checkHolders();
    checkItemsOfNewHolders(index.getInventories().keySet());
  }

  boolean isDestroyed(String objectId) {
    return destroyedIds.contains(objectId);
  }

  /** Refuses to skip the line of an object that no import has created. */
  void requireOnlyImportedObjects() throws IOException {
    if (!unimportedIds.isEmpty()) {
      String objectId = unimportedIds.first();
      throw Objects.requireNonNull(index.findEntry(objectId))
          .createError(
              "%s %s, and no import has created it, so this line would be lost. That holds for %d of the file's objects; --skip-existing imports the others"
                  .formatted(
                      objectId,
                      isDestroyed(objectId) ? "was destroyed" : "already exists",
                      unimportedIds.size()));
    }
  }

  /** Keeps the existing holders of new items from being destroyed until {@link #releaseHolders}. */
  void reserveHolders() throws IOException, InterruptedException {
    List<String> holders = listExistingHolders().stream().filter(this::hasNewItem).toList();
    setHoldersReserved(holders, true);
    findObjects(holders);
    checkHolders();
  }

  /** Also releases those that an interrupted run has reserved. */
  void releaseHolders() throws IOException, InterruptedException {
    setHoldersReserved(listExistingHolders(), false);
  }

  private void setHoldersReserved(List<String> holders, boolean isReserved)
      throws IOException, InterruptedException {
    client.sendInBatches(
        DataRoute.RESERVE_HOLDERS,
        holders,
        batch -> new ShardRequest.ReserveHolders(batch, isReserved),
        _ -> {});
  }

  private List<String> listExistingHolders() {
    return index.getInventories().keySet().stream().filter(this::containsObject).toList();
  }

  private boolean hasNewItem(String holder) {
    return index.getInventory(holder).stream().anyMatch(item -> !containsObject(item.line.id()));
  }

  private void checkHolders() throws IOException {
    for (Map.Entry<String, List<Entry>> inventory : index.getInventories().entrySet()) {
      String holder = inventory.getKey();
      boolean isDestroyed = destroyedIds.contains(holder);
      if (isDestroyed || !(index.containsObject(holder) || containsObject(holder))) {
        for (Entry item : inventory.getValue()) {
          if (!containsObject(item.line.id())) {
            throw item.createError(
                "holder "
                    + holder
                    + (isDestroyed
                        ? " was destroyed"
                        : " is neither in the file nor in the cluster"));
          }
        }
      }
    }
  }

  /**
   * Refuses a feed, service or segment that exists, unless an earlier run created it from the same
   * state.
   */
  void checkQueues() throws IOException, InterruptedException {
    Map<String, String> digestsById = new LinkedHashMap<>();
    for (Entry entry : index.getEntries()) {
      if (entry.line.originDigest() != null) {
        digestsById.put(entry.line.id(), entry.line.originDigest());
      }
    }
    SortedSet<String> conflictingIds = new ConcurrentSkipListSet<>();
    client.sendInBatches(
        DataRoute.FIND_IMPORT_CONFLICTS,
        List.copyOf(digestsById.keySet()),
        batch ->
            new ShardRequest.FindImportConflicts(
                batch.stream().collect(Collectors.toMap(objectId -> objectId, digestsById::get))),
        response -> conflictingIds.addAll(response.existingObjectIds()));
    if (!conflictingIds.isEmpty()) {
      throw Objects.requireNonNull(index.findEntry(conflictingIds.first()))
          .createError(
              conflictingIds.first()
                  + " already exists in the cluster, so the entries that the file has for it would be lost. Import into a cluster that has not used this queue, or remove the queue's lines from the file");
    }
  }

  /**
   * Refuses to list an existing item in a new inventory, unless an earlier run of this import
   * created it for that holder.
   */
  void checkItemsOfNewHolders(Collection<String> holders) throws IOException, InterruptedException {
    Map<String, Entry> items = new LinkedHashMap<>();
    for (String holder : holders) {
      for (Entry item : containsObject(holder) ? List.<Entry>of() : index.getInventory(holder)) {
        if (containsObject(item.line.id()) && !verifiedItems.contains(item.line.id())) {
          items.put(item.line.id(), item);
        }
      }
    }
    if (items.size() > MAX_INSPECTED_ITEM_COUNT) {
      Auditor.auditWorld(
          adminClient,
          progressListener,
          (header, log) -> {
            Entry item = items.get(header.objectId());
            if (item != null
                && (header.flags() & ObjectFlags.EXISTS) != 0
                && Objects.equals(log.getExchanges().getLedger().getHolder(), item.line.holder())) {
              verifiedItems.add(header.objectId());
            }
          });
    }
    for (Entry item : items.values()) {
      if (verifiedItems.add(item.line.id()) && !hasImportedHolder(item)) {
        throw item.createError(
            item.line.id()
                + " already exists in the cluster, and "
                + item.line.holder()
                + " is not its holder there");
      }
    }
  }

  /**
   * Waits until each holder that existed already lists its imported items, or has passed them on.
   */
  void awaitExistingHolders() throws IOException, InterruptedException {
    Set<String> holders = new LinkedHashSet<>(listExistingHolders());
    List<String> holdersWithoutNewItems =
        holders.stream().filter(holder -> !hasNewItem(holder)).toList();
    if (holdersWithoutNewItems.stream().mapToInt(holder -> index.getInventory(holder).size()).sum()
            > MAX_INSPECTED_ITEM_COUNT
        && Auditor.auditWorld(adminClient, progressListener).ok()) {
      holdersWithoutNewItems.forEach(holders::remove);
    }
    try (TaskGroup tasks = new TaskGroup(4 * client.getConcurrency())) {
      for (String holder : holders) {
        tasks.submitTask(() -> awaitHolder(holder));
      }
      tasks.awaitTasks();
    }
  }

  private void findObjects(List<String> linkedIds) throws IOException, InterruptedException {
    client.sendInBatches(
        DataRoute.FIND_OBJECTS,
        linkedIds,
        ShardRequest.FindObjects::new,
        page -> page.objects().forEach(object -> addHeader(object.header())));
  }

  void addHeader(ObjectHeader header) {
    objectIds.add(header.objectId());
    Entry entry = index.findEntry(header.objectId());
    // checkQueues covers the lines that have a digest.
    if (entry != null
        && entry.line.originDigest() == null
        && (header.flags() & ObjectFlags.IMPORTED) == 0) {
      unimportedIds.add(header.objectId());
    }
    if ((header.flags() & ObjectFlags.DESTROYED) != 0) {
      destroyedIds.add(header.objectId());
    }
  }

  private void awaitHolder(String holder) throws IOException, InterruptedException {
    Set<String> heldItems = fetchHeldItems(holder);
    for (Entry item : index.getInventory(holder)) {
      long startNanos = System.nanoTime();
      while (!heldItems.contains(item.line.id()) && hasImportedHolder(item)) {
        if (System.nanoTime() - startNanos > NOTIFICATION_TIMEOUT.toNanos()) {
          throw item.createError(
              holder
                  + " does not list "
                  + item.line.id()
                  + "; another import may have created that holder. Run 'leasehold audit'");
        }
        Thread.sleep(POLL_INTERVAL);
        heldItems = fetchHeldItems(holder);
      }
      JsonNode object =
          heldItems.contains(item.line.id()) || containsObject(item.line.id())
              ? null
              : client.inspectObject(item.line.id());
      if (object != null && object.path("holder").isNull()) {
        throw item.createError(
            holder + " was destroyed during the import, so " + item.line.id() + " has no holder");
      }
    }
  }

  private Set<String> fetchHeldItems(String holder) throws IOException, InterruptedException {
    Set<String> items = new HashSet<>();
    JsonNode object = client.inspectObject(holder);
    if (object != null && object.has("omittedItemCount")) {
      Auditor.auditWorld(
          adminClient,
          progressListener,
          (header, log) -> {
            if (header.objectId().equals(holder)) {
              items.addAll(log.getExchanges().getLedger().listItems(null, 0, Integer.MAX_VALUE));
              items.addAll(log.getExchanges().getLedger().listReservedItems());
            }
          });
    } else if (object != null) {
      object.path("inventory").forEach(item -> items.add(item.asText()));
      object.path("reserved").forEach(item -> items.add(item.asText()));
    }
    return items;
  }

  private boolean hasImportedHolder(Entry item) throws IOException, InterruptedException {
    JsonNode object = client.inspectObject(item.line.id());
    return object != null && Objects.equals(object.path("holder").textValue(), item.line.holder());
  }
}
