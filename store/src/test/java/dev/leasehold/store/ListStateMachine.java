package dev.leasehold.store;

import dev.leasehold.protocol.shard.LinkMessage;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.store.group.Checkpoint;
import dev.leasehold.store.group.Leader;
import dev.leasehold.store.group.ReplicatedLog;
import dev.leasehold.store.group.StateMachine;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.group.StorageWriter;
import dev.leasehold.transport.Link;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;

/**
 * A replicated list. A request appends its body unless that is the last element, and returns the
 * list's size; an empty request only reads.
 */
final class ListStateMachine implements StateMachine {
  private final List<byte[]> elements = new ArrayList<>();
  private final Queue<Runnable> pendingReplies = new ArrayDeque<>();
  private final Runnable applyListener;
  private int capturedCount;

  /** The log of the latest period of leadership. */
  volatile ReplicatedLog leaderLog;

  /** The random bytes that a checkpoint stores beside each element. */
  volatile int paddingBytes;

  ListStateMachine(StorageView view) {
    this(view, () -> {});
  }

  /** {@code applyListener} runs before each entry is applied. */
  ListStateMachine(StorageView view, Runnable applyListener) {
    this.applyListener = applyListener;
    try (view) {
      view.scan(encodeKey(0), new byte[] {2}, (_, value) -> elements.add(Arrays.copyOf(value, 8)));
    }
    capturedCount = elements.size();
  }

  static byte[] encodeKey(int index) {
    return ByteBuffer.allocate(5).put((byte) 1).putInt(index).array();
  }

  @Override
  public void apply(byte[] entry) {
    applyListener.run();
    byte[] element = Arrays.copyOf(entry, 8);
    if (elements.isEmpty() || !Arrays.equals(elements.getLast(), element)) {
      elements.add(element);
    }
    if (!pendingReplies.isEmpty()) {
      pendingReplies.remove().run();
    }
  }

  @Override
  public Checkpoint captureCheckpoint() {
    int firstIndex = capturedCount;
    List<byte[]> added = List.copyOf(elements.subList(firstIndex, elements.size()));
    capturedCount = elements.size();
    return new Checkpoint() {
      @Override
      public void writeTo(StorageWriter writer) {
        for (int index = 0; index < added.size(); index++) {
          writer.put(encodeKey(firstIndex + index), added.get(index));
          if (paddingBytes > 0) {
            byte[] padding = new byte[paddingBytes];
            new Random(firstIndex + index).nextBytes(padding);
            writer.put(
                ByteBuffer.wrap(encodeKey(firstIndex + index)).put((byte) 2).array(), padding);
          }
        }
      }

      @Override
      public void complete(StorageView view) {
        view.close();
      }
    };
  }

  @Override
  public Leader startLeader(ReplicatedLog log) {
    leaderLog = log;
    return new Leader() {
      @Override
      public LinkHandler acceptLink(Link link) {
        return new LinkHandler() {
          @Override
          public void onMessage(Message message) {
            LinkMessage.Request request = (LinkMessage.Request) message;
            Runnable reply =
                () ->
                    link.send(
                        new LinkMessage.Response(
                            request.requestId(),
                            ByteBuffer.allocate(12)
                                .putInt(elements.size())
                                .putLong(log.getMajorityTimeMillis())
                                .array()));
            if (request.body().length == 0) {
              log.confirmLeadership(reply);
            } else {
              pendingReplies.add(reply);
              log.propose(request.body());
            }
          }

          @Override
          public void onClosed() {}
        };
      }

      @Override
      public void stop() {
        pendingReplies.clear();
      }
    };
  }

  @Override
  public void close() {}
}
