package dev.leasehold.benchmark.load;

import io.netty.channel.EventLoop;
import java.net.URI;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What the connections of one event loop share.
 *
 * @param firstClientIndex the number of clients on earlier loops, which selects the first gateway
 * @param gatewayUrls supplies the gateways that may receive a token now
 * @param currentStatistics supplies the statistics of the running phase
 */
record ClientEnvironment(
    EventLoop loop,
    int firstClientIndex,
    LongSupplier nanoClock,
    SocketPool pool,
    HandshakeQueue handshakes,
    Supplier<List<URI>> gatewayUrls,
    RandomGenerator random,
    Supplier<CommandStatistics> currentStatistics,
    Violations violations) {

  long getTimeNanos() {
    return nanoClock.getAsLong();
  }

  /** Returns null, and schedules nothing, once the loop is shutting down. */
  @Nullable Future<?> scheduleAction(Runnable action, long delayMillis) {
    return loop.isShuttingDown() ? null : loop.schedule(action, delayMillis, TimeUnit.MILLISECONDS);
  }
}
