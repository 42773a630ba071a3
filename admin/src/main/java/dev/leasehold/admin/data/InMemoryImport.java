package dev.leasehold.admin.data;

import dev.leasehold.admin.data.ImportIndex.Entry;
import dev.leasehold.object.bulk.CheckedBatch;
import dev.leasehold.object.bulk.ImportBatch;
import dev.leasehold.object.bulk.ImportRelease;
import dev.leasehold.object.bulk.ObjectHistory;
import dev.leasehold.object.bulk.ObjectLineParser;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ShardRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Converts import lines of new objects for one atomic request to one shard. Such an import needs
 * neither the reservations nor the stages of an {@link Importer}.
 */
public final class InMemoryImport {
  private final ImportIndex index = new ImportIndex();
  private final Map<Entry, byte[]> linesByEntry = new LinkedHashMap<>();
  private final ReleaseManifest manifest;

  /** Checks {@code lines}, and names the first bad one in the exception. */
  public InMemoryImport(String sourceName, List<byte[]> lines, ReleaseManifest manifest)
      throws IOException {
    this.manifest = manifest;
    CheckedBatch checked =
        CheckedBatch.checkLines(
            new ImportBatch(
                lines.stream()
                    .map(json -> new ImportBatch.Line(json, List.of(), false, ObjectHistory.NONE))
                    .toList()),
            new ImportRelease(manifest));
    for (CheckedBatch.Line line : checked.lines()) {
      Entry entry = new Entry(line, lines.get(index.size()).length, sourceName, index.size() + 1L);
      if (line.releaseMismatch() != null) {
        throw entry.createError(line.releaseMismatch());
      }
      entry.requireKnownTimerMethods();
      linesByEntry.put(entry, lines.get(index.size()));
      index.addEntry(entry);
    }
    if (checked.error() != null) {
      throw LineReader.createLineError(sourceName, index.size() + 1L, checked.error());
    }
    index.assignStages();
  }

  /** Lists the objects and their holders. */
  public List<String> listReferencedIds() {
    return Stream.concat(index.listObjectIds().stream(), index.getInventories().keySet().stream())
        .distinct()
        .toList();
  }

  /** {@code usedHeaders} are those of {@link #listReferencedIds} that exist or were destroyed. */
  public ShardRequest.ImportObjects createRequest(List<ObjectHeader> usedHeaders)
      throws IOException {
    Set<String> existingHolders = new HashSet<>();
    for (ObjectHeader header : usedHeaders) {
      Entry entry = index.findEntry(header.objectId());
      if (entry != null) {
        throw entry.createError(header.objectId() + " already exists, or was destroyed");
      }
      if ((header.flags() & ObjectFlags.EXISTS) != 0) {
        existingHolders.add(header.objectId());
      }
    }
    List<ShardRequest.ImportedObject> objects = new ArrayList<>();
    for (Map.Entry<Entry, byte[]> line : linesByEntry.entrySet()) {
      Entry entry = line.getKey();
      String holder = entry.line.holder();
      if (holder != null && !index.containsObject(holder) && !existingHolders.contains(holder)) {
        throw entry.createError("holder " + holder + " does not exist");
      }
      List<ImportBatch.HeldItem> inventory =
          index.getInventory(entry.line.id()).stream()
              .map(item -> new ImportBatch.HeldItem(item.line.id(), item.line.moveCount()))
              .toList();
      objects.add(
          ObjectLineParser.parseLine(line.getValue())
              .buildObject(
                  manifest, inventory, existingHolders.contains(holder), ObjectHistory.NONE));
    }
    return new ShardRequest.ImportObjects(objects);
  }
}
