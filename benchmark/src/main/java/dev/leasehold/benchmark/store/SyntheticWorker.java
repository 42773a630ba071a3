package dev.leasehold.benchmark.store;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.shard.Message;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.Link;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * A worker with one executor, which registers with every shard. It throws on its loop if a link
 * closes, because an election voids the measurement.
 */
final class SyntheticWorker implements Link.Listener {
  private static final long FLUSH_INTERVAL_NANOS = 100_000_000L;
  private static final int CONNECT_TIMEOUT_SECONDS = 30;

  private final String name;
  private final ClusterRouter dataRouter;
  private final SyntheticRenewer renewer;
  private final Function<Link, SyntheticRegistration> registrationFactory;
  private final Map<Integer, SyntheticRegistration> registrationsByShard = new HashMap<>();

  SyntheticWorker(
      String name,
      ClusterRouter dataRouter,
      SyntheticRenewer renewer,
      Function<Link, SyntheticRegistration> registrationFactory) {
    this.name = name;
    this.dataRouter = dataRouter;
    this.renewer = renewer;
    this.registrationFactory = registrationFactory;
  }

  /**
   * Blocks until renewals can be sent, so that no lease expires behind other workers' handshakes.
   */
  void start() {
    if (!renewer
        .start()
        .completeOnTimeout(false, CONNECT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join()) {
      throw new IllegalStateException(
          name + " reached no leader within " + CONNECT_TIMEOUT_SECONDS + " s");
    }
    dataRouter.start(_ -> this);
    dataRouter.getLoop().execute(this::flushIdleRegistrations);
  }

  /** Callable from any thread. */
  CompletableFuture<Void> setLoad(Load load) {
    return CompletableFuture.runAsync(
        () -> registrationsByShard.values().forEach(registration -> registration.setLoad(load)),
        dataRouter.getLoop());
  }

  @Override
  public void onLinkOpened(int shardId, Link link) {
    registrationsByShard.put(shardId, registrationFactory.apply(link));
    link.send(new WorkerMessage.Attach(0, name, 0, List.of()));
  }

  @Override
  public void onMessage(int shardId, Message message) {
    if (message instanceof WorkerMessage.Attached attached) {
      renewer.addRegistration(shardId, attached.registrationId());
    }
    requireNonNull(registrationsByShard.get(shardId)).onMessage(message);
  }

  @Override
  public void onLinkClosed(int shardId) {
    throw new IllegalStateException(name + " lost its link to the leader of shard " + shardId);
  }

  private void flushIdleRegistrations() {
    registrationsByShard.values().forEach(SyntheticRegistration::flushIfIdle);
    dataRouter.getLoop().schedule(FLUSH_INTERVAL_NANOS, this::flushIdleRegistrations);
  }
}
