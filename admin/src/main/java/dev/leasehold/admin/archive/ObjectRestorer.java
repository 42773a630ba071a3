package dev.leasehold.admin.archive;

import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.AdminException;
import dev.leasehold.admin.data.DataRoute;
import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.asset.Move;
import dev.leasehold.protocol.object.ObjectRequest;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Reverts objects of a running world to an archived cut, in one exchange. */
public final class ObjectRestorer {
  /** As many legs as a script's exchange can have. */
  static final int MAX_OBJECT_COUNT = 10_000;

  private static final int MAX_PLAN_BYTES = 8 << 20;
  private static final long TIMEOUT_MILLIS = 60_000;
  private static final int MAX_RETRY_DELAY_MILLIS = 200;

  /** After these refusals, a new plan may succeed or can name the cause. */
  private static final Set<String> TRANSIENT_REASONS =
      Set.of("busy", "not_holder", "no_such_object", "already_exists");

  private final CutReader cut;
  private final LiveObjects world;
  private final LongSupplier clockMillis;
  private final Sleeper sleeper;
  private final RandomGenerator random;

  /** Waits between two attempts. */
  public interface Sleeper {
    void sleepFor(long millis) throws InterruptedException;
  }

  /**
   * How one object changes, as of the plan.
   *
   * @param keptItems those that it has gained since the cut
   * @param hadOpenHandler a handler or hook was unfinished in the cut, and does not continue
   */
  public record ObjectChange(
      String id,
      boolean isRevived,
      boolean changesState,
      Map<String, Long> balanceChanges,
      List<String> keptItems,
      boolean hadOpenHandler) {}

  /** The IDs are null after a dry run. */
  public record Result(
      String cutTime,
      @Nullable String callId,
      @Nullable String exchangeId,
      List<ObjectChange> objects,
      List<ItemMove> moves) {}

  /** {@code from} is null for a revived item. */
  public record ItemMove(String item, @Nullable String from, @Nullable String to) {
    static ItemMove of(Move move) {
      return new ItemMove(move.item(), move.from(), move.to());
    }
  }

  /** {@code clockMillis} gives the cluster's time. */
  public ObjectRestorer(
      CutReader cut,
      LiveObjects world,
      LongSupplier clockMillis,
      Sleeper sleeper,
      RandomGenerator random) {
    this.random = random;
    this.cut = cut;
    this.world = world;
    this.clockMillis = clockMillis;
    this.sleeper = sleeper;
  }

  /**
   * Makes new plans while the objects are busy or their items move.
   *
   * @param giverIds objects that give items back, and are not reverted
   */
  public Result restoreObjects(List<String> objectIds, Set<String> giverIds, boolean isDryRun)
      throws IOException, InterruptedException {
    long deadlineMillis = clockMillis.getAsLong() + TIMEOUT_MILLIS;
    while (true) {
      long startMillis = clockMillis.getAsLong();
      try {
        RestorationPlanner.Plan plan =
            new RestorationPlanner(cut, world, giverIds).createPlan(new LinkedHashSet<>(objectIds));
        return runPlan(plan, isDryRun, deadlineMillis);
      } catch (IOException error) {
        if (!isTransient(error)) {
          throw error;
        }
        if (clockMillis.getAsLong() >= deadlineMillis) {
          throw new IOException(
              "nothing was restored within %d s: %s. See 'leasehold handlers list', and stop the objects' work with 'method disable' or 'ticks pause'"
                  .formatted(TIMEOUT_MILLIS / 1000, error.getMessage()),
              error);
        }
        // An attempt may have locked the objects, so they get as long to run.
        sleeper.sleepFor(
            clockMillis.getAsLong() - startMillis + random.nextInt(MAX_RETRY_DELAY_MILLIS));
      }
    }
  }

  private Result runPlan(RestorationPlanner.Plan plan, boolean isDryRun, long deadlineMillis)
      throws IOException, InterruptedException {
    ObjectRequest.Restore request = new ObjectRequest.Restore(plan.legs());
    int planBytes = ObjectRequest.CODEC.encode(request).length;
    requirePlanBytes(planBytes);
    world.checkRestoration(new DataRoute.RestorationSummary(plan.images(), planBytes));
    String callId = isDryRun ? null : CallIds.createUuidV7(clockMillis.getAsLong(), random);
    return new Result(
        cut.getTime(),
        callId,
        callId == null
            ? null
            : runExchange(new DataRoute.RestorationCall(callId, request), deadlineMillis),
        plan.changes(),
        plan.legs().moves().stream().map(ItemMove::of).toList());
  }

  /** Repeats the call until its outcome is known, and returns the exchange's ID. */
  private String runExchange(DataRoute.RestorationCall call, long deadlineMillis)
      throws IOException, InterruptedException {
    while (true) {
      try {
        return AdminClient.JSON.readTree(world.restoreObjects(call)).path("exchangeId").asText();
      } catch (IOException error) {
        if (error instanceof AdminException response
            && response.getCode().equals(ErrorCode.REFUSED.getWireName())) {
          throw error;
        }
        if (clockMillis.getAsLong() >= deadlineMillis) {
          throw new IOException(
              "the restore %s applies wholly or not at all, but its outcome is unknown: %s. Check with --dry-run; a repetition duplicates nothing"
                  .formatted(call.callId(), error.getMessage()),
              error);
        }
        sleeper.sleepFor(MAX_RETRY_DELAY_MILLIS);
      }
    }
  }

  private static boolean isTransient(IOException error) {
    return error instanceof RestorationPlanner.OutdatedReadException
        || (error instanceof AdminException response
            && TRANSIENT_REASONS.contains(response.getProblem().path("reason").asText()));
  }

  static void requireObjectCount(int count) throws IOException {
    if (count > MAX_OBJECT_COUNT) {
      throw new IOException(
          "the restore changes at least %d objects; the limit is %d"
              .formatted(count, MAX_OBJECT_COUNT));
    }
  }

  static void requirePlanBytes(long byteCount) throws IOException {
    if (byteCount > MAX_PLAN_BYTES) {
      throw new IOException(
          "the restore has at least %d bytes of states and items; the limit is %d"
              .formatted(byteCount, MAX_PLAN_BYTES));
    }
  }
}
