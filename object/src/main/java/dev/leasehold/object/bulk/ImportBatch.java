package dev.leasehold.object.bulk;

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
}
