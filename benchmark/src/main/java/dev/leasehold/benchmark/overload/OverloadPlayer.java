package dev.leasehold.benchmark.overload;

import dev.leasehold.benchmark.load.Command;
import dev.leasehold.benchmark.load.SimulatedClient;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Sends the current scenario's command to its own object, whether or not others are open. */
final class OverloadPlayer implements SimulatedClient {
  private static final int FAN_OUT_WIDTH = 200;

  final String objectId;

  /** The commands that have a result. */
  final AtomicLong minCommandCount = new AtomicLong();

  /** Also those whose outcome is unknown. */
  final AtomicLong maxCommandCount = new AtomicLong();

  private final int playerCount;
  private final String token;
  private final Supplier<OverloadBenchmark.Scenario> scenario;

  OverloadPlayer(
      String objectId,
      int playerCount,
      String token,
      Supplier<OverloadBenchmark.Scenario> scenario) {
    this.objectId = objectId;
    this.playerCount = playerCount;
    this.token = token;
    this.scenario = scenario;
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
  public Command createNextCommand() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    maxCommandCount.incrementAndGet();
    return new Command(
        objectId,
        scenario.get().method,
        "{\"firstIndex\":%d,\"stride\":%d,\"width\":%d,\"objectCount\":%d}"
            .formatted(
                random.nextInt(playerCount),
                random.nextInt(1, playerCount / FAN_OUT_WIDTH + 2),
                FAN_OUT_WIDTH,
                playerCount),
        /* isQuery= */ false,
        List.of(),
        Set.of(),
        result -> {
          minCommandCount.incrementAndGet();
          return result.longValue() > 0 && result.longValue() <= maxCommandCount.get();
        },
        maxCommandCount::decrementAndGet);
  }
}
