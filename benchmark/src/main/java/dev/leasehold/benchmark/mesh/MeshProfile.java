package dev.leasehold.benchmark.mesh;

import java.util.random.RandomGenerator;

/**
 * The items and commands of a workload on the mesh's objects.
 *
 * @param rankWidth multiplies {@link Workload#computeRankWidth}
 * @param rotatesItems whether a trade takes the items that have rested longest, instead of any
 */
public record MeshProfile(
    int itemsPerPlayer,
    int rankWidth,
    boolean rotatesItems,
    Percentages percentages,
    CountRange chainLength,
    CountRange gatherWidth) {
  /** The share of each command. The rest are {@code write}s. */
  public record Percentages(
      int post, int touch, int chain, int notification, int gather, int read, int trade) {}

  /** Both bounds are inclusive. */
  public record CountRange(int min, int max) {
    int drawCount(RandomGenerator random) {
      return random.nextInt(min, max + 1);
    }
  }

  public static final MeshProfile MESH =
      new MeshProfile(
          /* itemsPerPlayer= */ 5,
          /* rankWidth= */ 1,
          /* rotatesItems= */ false,
          new Percentages(
              /* post= */ 10,
              /* touch= */ 30,
              /* chain= */ 10,
              /* notification= */ 5,
              /* gather= */ 20,
              /* read= */ 10,
              /* trade= */ 5),
          new CountRange(4, 8),
          new CountRange(2, 8));

  /** An item rests for 53 s between its trades, so it has been released before each of them. */
  public static final MeshProfile TRADE =
      new MeshProfile(
          /* itemsPerPlayer= */ 40,
          /* rankWidth= */ 2,
          /* rotatesItems= */ true,
          new Percentages(
              /* post= */ 5,
              /* touch= */ 15,
              /* chain= */ 10,
              /* notification= */ 0,
              /* gather= */ 15,
              /* read= */ 15,
              /* trade= */ 25),
          new CountRange(8, 16),
          new CountRange(8, 16));
}
