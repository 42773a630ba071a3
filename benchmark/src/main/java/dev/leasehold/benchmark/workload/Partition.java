package dev.leasehold.benchmark.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** One of the {@code count} generators of a run. Each has a consecutive range of the players. */
public record Partition(int index, int count) {
  /** A range begins at a multiple of this, so that a group of players is in one partition. */
  public static final int PLAYERS_PER_GROUP = 5;

  public int getFirstPlayer(int playerCount) {
    return computeBoundary(index, playerCount);
  }

  /** Returns the index after the partition's last player. */
  public int getEndPlayer(int playerCount) {
    return computeBoundary(index + 1, playerCount);
  }

  public boolean containsPlayer(int player, int playerCount) {
    return player >= getFirstPlayer(playerCount) && player < getEndPlayer(playerCount);
  }

  /**
   * Creates the partition's players. Each gets the same random numbers for any {@code count}, and
   * the token at its position in the partition.
   */
  public <P> List<P> createPlayers(
      int playerCount, List<String> tokens, SplittableRandom random, PlayerFactory<P> factory) {
    int firstPlayer = getFirstPlayer(playerCount);
    List<P> players = new ArrayList<>();
    for (int player = 0; player < getEndPlayer(playerCount); player++) {
      SplittableRandom playerRandom = random.split();
      if (player >= firstPlayer) {
        players.add(factory.createPlayer(player, tokens.get(player - firstPlayer), playerRandom));
      }
    }
    return players;
  }

  /** Creates the client of one player. */
  public interface PlayerFactory<P> {
    P createPlayer(int player, String token, RandomGenerator random);
  }

  private int computeBoundary(int partitionIndex, int playerCount) {
    long groupCount = Math.ceilDiv(playerCount, PLAYERS_PER_GROUP);
    return (int) Math.min(playerCount, groupCount * partitionIndex / count * PLAYERS_PER_GROUP);
  }
}
