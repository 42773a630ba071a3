package dev.leasehold.benchmark.mesh;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.benchmark.load.Command;
import dev.leasehold.benchmark.load.SimulatedClient;
import dev.leasehold.benchmark.load.Subscription;
import dev.leasehold.benchmark.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Chooses a player's commands. Any number of them may be open, and they may run in any order. */
final class MeshPlayer implements SimulatedClient {
  /** At the usual command rate, and at most half of all posts. */
  private static final double CROWD_POSTS_PER_SECOND = 10;

  private static final int NOTIFIED_COUNT = 4;

  private final MeshModel world;
  private final MeshLayout layout;
  private final int player;
  private final String id;
  private final String token;
  private final Trader trader;
  private final RandomGenerator random;
  private final List<Subscription> subscriptions = new ArrayList<>(2);

  MeshPlayer(MeshModel world, int player, String token, Trader trader, RandomGenerator random) {
    this.world = world;
    this.player = player;
    this.token = token;
    this.trader = trader;
    this.random = random;
    layout = world.layout;
    id = layout.formatId(player);
    subscriptions.add(world.createSubscription(layout.getGroupChannel(player)));
    if (layout.isInCrowd(player)) {
      subscriptions.add(world.createSubscription(layout.getCrowdChannel()));
    }
  }

  @Override
  public String getToken() {
    return token;
  }

  @Override
  public Mode getMode() {
    return Mode.RESENDING;
  }

  @Override
  public List<Subscription> getSubscriptions() {
    return subscriptions;
  }

  Trader getTrader() {
    return trader;
  }

  @Override
  public Command createNextCommand() {
    double percentile = random.nextDouble(world.isPeak() ? 100 + Workload.PEAK_PERCENTAGE : 100);
    if (percentile >= 100) {
      return createWrite("touch", new int[] {layout.drawHotEntity(random)}, "");
    }
    MeshProfile.Percentages shares = layout.profile.percentages();
    if ((percentile -= shares.post()) < 0) {
      return createPost();
    } else if ((percentile -= shares.touch()) < 0) {
      return createWrite("touch", drawEntities(1), "");
    } else if ((percentile -= shares.chain()) < 0) {
      return createWrite("chain", drawEntities(layout.profile.chainLength().drawCount(random)), "");
    } else if ((percentile -= shares.notification()) < 0) {
      return createWrite("notify", drawEntities(NOTIFIED_COUNT), "");
    } else if ((percentile -= shares.gather()) < 0) {
      return createGather(drawEntities(layout.profile.gatherWidth().drawCount(random)));
    } else if ((percentile -= shares.read()) < 0) {
      return createRead(layout.drawEntity(random));
    }
    Command trade =
        percentile < shares.trade() ? trader.createTrade(layout.drawEntity(random), random) : null;
    return trade == null ? createWrite("write", new int[0], "") : trade;
  }

  private Command createPost() {
    double postsPerSecond = layout.playerCount * layout.profile.percentages().post() / 100.0;
    boolean isForCrowd =
        random.nextDouble() < Math.min(0.5, CROWD_POSTS_PER_SECOND / postsPerSecond);
    int channel = isForCrowd ? layout.getCrowdChannel() : layout.getGroupChannel(player);
    return createWrite(
        "post", new int[] {channel}, ",\"sentMicros\":" + world.getClock().getTimeMicros());
  }

  /** Creates a command that writes to the player and to each of {@code targets}. */
  private Command createWrite(String method, int[] targets, String otherFields) {
    var write = new PendingWrite(world, player, targets, random);
    List<String> ids = formatIds(targets);
    List<String> awaitedIds = method.equals("notify") ? List.of() : ids;
    return new Command(
        id,
        method,
        write.formatArguments("," + formatIdsField(ids) + otherFields),
        false,
        awaitedIds,
        Set.of(),
        result -> write.acknowledge(result, 1 + awaitedIds.size()),
        write::withdraw);
  }

  private Command createRead(int entity) {
    String entityId = layout.formatId(entity);
    CounterAccess read = world.beginAccess(entity, 0);
    return Command.createQuery(
        entityId, "read", "{}", List.of(), result -> isCorrectRead(read, entityId, result));
  }

  private Command createGather(int[] entities) {
    List<String> ids = formatIds(entities);
    List<CounterAccess> reads =
        Arrays.stream(entities).mapToObj(entity -> world.beginAccess(entity, 0)).toList();
    return Command.createQuery(
        id,
        "gather",
        "{" + formatIdsField(ids) + "}",
        ids,
        result -> {
          boolean isCorrect = result.size() == entities.length;
          for (int index = 0; index < entities.length; index++) {
            isCorrect &= isCorrectRead(reads.get(index), ids.get(index), result.path(index));
          }
          return isCorrect;
        });
  }

  private static boolean isCorrectRead(CounterAccess read, String entityId, JsonNode result) {
    return entityId.equals(result.path("id").textValue())
        && RandomText.hasMatchingNote(result)
        && read.completeWithCount(result.path("writeCount").asLong(-1));
  }

  private int[] drawEntities(int count) {
    int[] entities = new int[count];
    Arrays.setAll(entities, _ -> layout.drawEntity(random));
    return entities;
  }

  private List<String> formatIds(int[] indexes) {
    String[] ids = new String[indexes.length];
    Arrays.setAll(ids, position -> layout.formatId(indexes[position]));
    return Arrays.asList(ids);
  }

  private static String formatIdsField(List<String> ids) {
    return ids.isEmpty() ? "\"ids\":[]" : "\"ids\":[\"" + String.join("\",\"", ids) + "\"]";
  }
}
