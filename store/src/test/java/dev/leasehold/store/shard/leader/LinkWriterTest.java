package dev.leasehold.store.shard.leader;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.shard.Delivery;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.GatewayMessage.Results;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.group.OutputBudget;
import dev.leasehold.transport.FrameSource;
import dev.leasehold.transport.Link;
import dev.leasehold.transport.netty.NettyEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@link ClientLink} with its {@link OutboundQueue} and {@link LinkWriter}. */
class LinkWriterTest {
  private final BlockingQueue<Message> sent = new LinkedBlockingQueue<>();
  private final List<Runnable> frameTasks = new ArrayList<>();
  private Executor socketThread = frameTasks::add;
  private Runnable sendListener = () -> {};
  private long unsentBytes;
  private boolean isClosed;
  private final Link socketLink =
      new Link() {
        @Override
        public void send(Message message) {
          sent.add(Frame.CODEC.decode(Frame.CODEC.encode(new Frame(0, 1, message))).message());
          sendListener.run();
        }

        @Override
        public void requestFrame(FrameSource source) {
          socketThread.execute(source::writeMessages);
        }

        @Override
        public long getUnsentBytes() {
          return unsentBytes;
        }

        @Override
        public void closeConnection() {
          isClosed = true;
        }
      };
  private final InlineLoop inlineLoop = new InlineLoop();
  private final OutputBudget budget = new OutputBudget(256 << 20);
  private OutboundQueue queue = new OutboundQueue(inlineLoop, budget, _ -> {});
  private ClientLink link = new ClientLink(socketLink, queue);

  @Test
  void passesEveryItemInOrderToAnotherThread() throws Exception {
    try (NettyEventLoop loop = new NettyEventLoop("socket")) {
      socketThread = loop;
      queue = new OutboundQueue(loop, budget, _ -> {});
      link = new ClientLink(socketLink, queue);
      for (int id = 1; id <= 210_000; id++) {
        link.sendDelivery(
            epoch ->
                new Delivery.ObjectMessage(
                    "box/1", epoch, new TurnInput.MessageId(0, 0, 0), new byte[0]),
            id,
            0);
        if (id % 7 == 0) {
          queue.flush();
        }
      }
      for (long expectedId = 1; expectedId <= 210_000; ) {
        for (var delivery : ((WorkerMessage.Deliveries) sent.poll(20, SECONDS)).deliveries()) {
          assertThat(((Delivery.ObjectMessage) delivery).epoch()).isEqualTo(expectedId++);
        }
      }
    }
  }

  @Test
  void requestsOneFrameAndWritesOnlyFlushedItems() {
    for (int id = 1; id <= 2; id++) {
      sendResponse(id, 0);
      queue.flush();
    }
    sendResponse(3, 0);
    writeFrame();
    assertThat(listResponseCounts()).containsExactly(2);
  }

  @Test
  void flushDuringAWriteRequestsAnotherFrame() {
    sendResponse(1, 0);
    queue.flush();
    sendResponse(2, 0);
    sendListener = queue::flush;
    inlineLoop.executor = inlineLoop.timers::add;
    writeFrame();
    inlineLoop.timers.removeFirst().run();
    writeFrame();
    assertThat(listResponseCounts()).containsExactly(1, 1);
  }

  @Test
  void busyThreadTakesLaterItemsWithoutATimer() {
    IntStream.range(0, 100).forEach(id -> sendResponse(id, 0));
    queue.flush();
    writeFrame();
    sendResponse(100, 0);
    queue.flush();
    writeFrame();
    assertThat(inlineLoop.timers).isEmpty();
    assertThat(listResponseCounts()).containsExactly(100, 1);
  }

  @Test
  void mergesNothingAcrossAnotherMessage() {
    Message outage = new WorkerMessage.ChannelOutage(1);
    link.sendAcknowledgement(1);
    link.sendAcknowledgement(2);
    link.send(outage);
    link.sendAcknowledgement(3);
    queue.flush();
    writeFrame();
    assertThat(sent)
        .containsExactly(
            new WorkerMessage.Deliveries(2, List.of()),
            outage,
            new WorkerMessage.Deliveries(3, List.of()));
  }

  @Test
  void splitsLargeOutputIntoSeveralMessages() {
    IntStream.range(0, 3).forEach(id -> sendResponse(id, 4 << 20));
    queue.flush();
    writeFrame();
    assertThat(listResponseCounts()).containsExactly(1, 1, 1);
  }

  @Test
  void onlyEventsCloseAConnectionThatIsNotRead() {
    unsentBytes = ClientLink.MAX_UNSENT_BYTES + 1;
    sendResponse(1, 0);
    queue.flush();
    writeFrame();
    assertThat(isClosed).isFalse();
    link.sendEvent(new GatewayMessage.Event("box/1", 1, new byte[1]), 1);
    queue.flush();
    writeFrame();
    assertThat(isClosed).isTrue();
  }

  @Test
  void responseToAConnectionThatIsNotReadArrivesOnceItIs() {
    unsentBytes = ClientLink.MAX_UNSENT_BYTES + 1;
    sendResponse(1, 0);
    queue.flush();
    writeFrame();
    unsentBytes = 0;
    runPendingTasks();
    assertThat(isClosed).isFalse();
    assertThat(listResponseCounts()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 4 << 20})
  void returnsItsBudgetWhenTheTermEnds(int unflushedBytes) {
    unsentBytes = Long.MAX_VALUE / 2;
    // The first rounds fill the budget for encoded output, so that flushed responses stay queued.
    for (int round = 0; round < 3; round++) {
      IntStream.range(0, 20).forEach(id -> sendResponse(id, 4 << 20));
      queue.flush();
      while (!frameTasks.isEmpty()) {
        frameTasks.removeFirst().run();
      }
    }
    sendResponse(20, unflushedBytes);
    assertThat(budget.getFreeQueueBytes()).isBetween(0L, budget.getMaxBytes() - (4 << 20));
    queue.close();
    sendResponse(21, 100);
    unsentBytes = 0;
    runPendingTasks();
    assertThat(budget.getFreeQueueBytes()).isEqualTo(budget.getMaxBytes());
  }

  @Test
  void messageThatCannotBeSentClosesOnlyItsConnection() {
    sendListener =
        () -> {
          throw new IllegalArgumentException("frame is too large");
        };
    link.send(new WorkerMessage.ChannelOutage(1));
    link.send(new WorkerMessage.ChannelOutage(2));
    queue.flush();
    assertThat(isClosed).isTrue();
    assertThat(sent).hasSize(1);
  }

  @Test
  void stalledSubscribersLeaveRoomForOtherLinks() {
    List<ClientLink> stalledLinks =
        Stream.generate(
                () ->
                    new ClientLink(
                        new Link() {
                          @Override
                          public void send(Message message) {}

                          @Override
                          public long getUnsentBytes() {
                            return 32 << 20;
                          }
                        },
                        queue))
            .limit(8)
            .toList();
    var event = new GatewayMessage.Event("box/1", 1, new byte[200_000]);
    for (int id = 0; id < 100; id++) {
      stalledLinks.forEach(stalled -> stalled.sendEvent(event, 1));
      queue.flush();
      sendResponse(id, 100_000);
      queue.flush();
      writeFrame();
      assertThat(sent).as("messages for response %d", id).hasSize(1);
      assertThat(((Results) sent.remove()).responses().getFirst().verdict())
          .isEqualTo(GatewayMessage.Verdict.REPLY);
      for (int count = inlineLoop.timers.size(); count > 0; count--) {
        inlineLoop.timers.removeFirst().run();
      }
    }
  }

  private void runPendingTasks() {
    while (!inlineLoop.timers.isEmpty() || !frameTasks.isEmpty()) {
      (frameTasks.isEmpty() ? inlineLoop.timers : frameTasks).removeFirst().run();
    }
  }

  private void sendResponse(long requestId, int byteCount) {
    link.sendResponse(requestId, GatewayMessage.Verdict.REPLY, new byte[byteCount]);
  }

  private void writeFrame() {
    assertThat(frameTasks).as("requested frames").hasSize(1);
    frameTasks.removeFirst().run();
  }

  private List<Integer> listResponseCounts() {
    return sent.stream().map(message -> ((Results) message).responses().size()).toList();
  }
}
