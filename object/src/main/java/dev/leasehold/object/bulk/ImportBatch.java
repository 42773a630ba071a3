package dev.leasehold.object.bulk;

import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.shard.ShardRequest;
import java.util.List;

/** The body of a request to check or import lines. */
public record ImportBatch(List<Line> lines) {

  public record HeldItem(String id, long moveCount) {}

  /**
   * A line of the file, with what only the whole file can tell.
   *
   * @param inventory the items that name this object as their holder, in file order
   * @param notifiesHolder the object's holder exists already, so the import cannot write its
   *     inventory
   */
  public record Line(
      byte[] json, List<HeldItem> inventory, boolean notifiesHolder, ObjectHistory history) {}

  /** Converts the lines, or throws an {@link IllegalArgumentException} that names the cause. */
  public ShardRequest.ImportObjects buildObjects(ReleaseManifest manifest) {
    return new ShardRequest.ImportObjects(
        lines.stream()
            .map(
                line ->
                    ObjectLineParser.parseLine(line.json())
                        .buildObject(
                            manifest, line.inventory(), line.notifiesHolder(), line.history()))
            .toList());
  }
}
