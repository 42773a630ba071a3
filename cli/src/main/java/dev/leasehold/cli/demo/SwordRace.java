package dev.leasehold.cli.demo;

import dev.leasehold.client.CallOptions;
import dev.leasehold.client.LeaseholdClient;
import dev.leasehold.client.RefusedException;
import dev.leasehold.transport.machine.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/**
 * Bots in the example world that walk around, and keep taking its only sword from the floor and
 * dropping it again.
 */
final class SwordRace {
  static final String ROOM = "room/square";
  static final String SWORD = "item/sword-1";

  private static final List<String> BOT_NAMES = List.of("Ada", "Bors", "Cai", "Dara");
  private static final Duration ATTEMPT_INTERVAL = Duration.ofMillis(100);
  private static final int ATTEMPTS_PER_WALK = 10;

  final AtomicInteger moveCount = new AtomicInteger();
  final AtomicInteger commandCount = new AtomicInteger();

  private final LeaseholdClient client;
  private final List<CompletableFuture<?>> bots = new ArrayList<>();
  private volatile boolean isStopping;

  SwordRace(LeaseholdClient client) {
    this.client = client;
  }

  void startBots() {
    BOT_NAMES.forEach(name -> sendCommand(name, "beginSession", Map.of()));
    BOT_NAMES.forEach(name -> sendCommand(name, "join", Map.of("name", name)));
    BOT_NAMES.forEach(
        name ->
            bots.add(CompletableFuture.runAsync(() -> runBot(name), Thread::startVirtualThread)));
  }

  /** Waits for the bots to leave, and throws if any of their commands failed. */
  void stopBots() {
    isStopping = true;
    bots.forEach(CompletableFuture::join);
  }

  private void runBot(String name) {
    for (int attempt = 0; !isStopping; attempt++) {
      if (attempt % ATTEMPTS_PER_WALK == 0) {
        RandomGenerator random = ThreadLocalRandom.current();
        sendCommand(name, "walk", Map.of("x", random.nextInt(2, 10), "y", random.nextInt(2, 10)));
      }
      if (takeSword(name)) {
        sendCommand(name, "drop", Map.of("item", SWORD));
        moveCount.addAndGet(2);
      }
      Polling.sleepFor(ATTEMPT_INTERVAL);
    }
    sendCommand(name, "endSession", Map.of());
  }

  private boolean takeSword(String name) {
    try {
      sendCommand(name, "take", Map.of("item", SWORD));
      return true;
    } catch (RefusedException e) {
      if (!e.getReason().equals("not_holder")) {
        throw e;
      }
      return false;
    }
  }

  private void sendCommand(String name, String method, Map<String, ?> arguments) {
    String player = "player/bot-" + name;
    commandCount.incrementAndGet();
    client.call(player, method, arguments, CallOptions.DEFAULTS.withCaller(player));
  }
}
