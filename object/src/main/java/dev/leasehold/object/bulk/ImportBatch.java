package dev.leasehold.object.bulk;

import dev.leasehold.protocol.shard.ShardRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of a request to check or import lines.
 *
 * @param release null for the active one
 */
public record ImportBatch(List<Line> lines, @Nullable ImportRelease release) {
  public ImportBatch(List<Line> lines) {
    this(lines, null);
  }

  public record HeldItem(String id, long moveCount) {}

  /**
   * A line of the file, with what only the whole file can tell.
   *
   * @param inventory the items that name this object as their holder, in file order
   * @param notifiesHolder the object's holder exists already, so the import cannot write its
   *     inventory
   */
  public record Line(
      byte[] json, List<HeldItem> inventory, boolean notifiesHolder, ObjectHistory history) {
    /** See {@link ObjectLine#buildParts}. */
    public List<ShardRequest.ImportedObject> buildParts(ImportRelease release, int partBytes) {
      return ObjectLineParser.parseLine(json).buildParts(release, this, partBytes);
    }
  }

  /** Converts the lines, or throws an {@link IllegalArgumentException} that names the cause. */
  public ShardRequest.ImportObjects buildObjects(ImportRelease targetRelease) {
    return new ShardRequest.ImportObjects(
        lines.stream()
            .map(line -> ObjectLineParser.parseLine(line.json()).buildObject(targetRelease, line))
            .toList());
  }
}
