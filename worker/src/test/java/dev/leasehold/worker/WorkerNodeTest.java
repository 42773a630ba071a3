package dev.leasehold.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.LinkMessage;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.protocol.shard.WorldSettings;
import dev.leasehold.script.limits.HeapUsage;
import dev.leasehold.transport.Connection;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.worker.executor.DirectEndpoint;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A worker whose only store node is a stub that leads shard 0. */
class WorkerNodeTest {
  private final CompletableFuture<Boolean> firstRenewal = new CompletableFuture<>();
  private final CompletableFuture<Boolean> announcement = new CompletableFuture<>();

  private volatile boolean answersRenewals = true;

  @Test
  void announcesForcedCollectionToTheLeader() throws Exception {
    checkAnnouncement(Duration.ZERO);
  }

  @Test
  void announcesForcedCollectionWhileRenewalsAreUnanswered() throws Exception {
    answersRenewals = false;
    checkAnnouncement(Duration.ofSeconds(1));
  }

  private void checkAnnouncement(Duration delay) throws Exception {
    try (WorkerNode _ =
        WorkerNode.start(
            new WorkerConfig("worker-0", null, List.of("store"), 1),
            this::connect,
            this::connect,
            _ -> new CompletableFuture<>(),
            new SimpleMeterRegistry(),
            _ -> {},
            _ ->
                new DirectEndpoint(
                    "worker-0",
                    () -> {
                      throw new IllegalStateException("No object runs");
                    }))) {
      firstRenewal.get(60, TimeUnit.SECONDS);
      Thread.sleep(delay);

      // Its public callers collect only in a nearly full heap.
      Method collectGarbage = HeapUsage.class.getDeclaredMethod("collectGarbage");
      collectGarbage.setAccessible(true);
      collectGarbage.invoke(null);

      assertThat(announcement).as("a renewal with a pause").succeedsWithin(Duration.ofSeconds(10));
    }
  }

  private void connect(String address, EventLoop loop, Connection.Listener listener) {
    Consumer<Frame> sender =
        frame -> loop.execute(() -> listener.onFrame(Frame.CODEC.encode(frame)));
    loop.execute(
        () ->
            listener.onOpened(
                new Connection() {
                  @Override
                  public void send(byte[] bytes) {
                    Frame frame = Frame.CODEC.decode(bytes);
                    answerMessage(
                        frame.message(),
                        reply -> sender.accept(new Frame(0, frame.linkId(), reply)));
                  }

                  @Override
                  public long getUnsentBytes() {
                    return 0;
                  }

                  @Override
                  public void close() {}
                }));
    sender.accept(
        new Frame(
            0,
            0,
            new LinkMessage.Welcome(
                Frame.PROTOCOL_VERSION,
                "test",
                ShardMap.createUniform(1, false),
                List.of(address))));
    sender.accept(new Frame(0, 0, new LinkMessage.LeaderAnnouncement(1)));
  }

  private void answerMessage(Message message, Consumer<Message> responder) {
    if (message instanceof WorkerMessage.Attach) {
      responder.accept(new WorkerMessage.Attached(1, 0, WorldSettings.INITIAL));
    } else if (message instanceof WorkerMessage.Renew renewal) {
      if (answersRenewals) {
        responder.accept(
            new WorkerMessage.Renewed(
                List.of(1L), renewal.sendTimeNanos(), WorkerMessage.MIN_LEASE_NANOS, 0, 0));
      }
      firstRenewal.complete(true);
      if (renewal.pauseNanos() > 0) {
        announcement.complete(true);
      }
    }
  }
}
