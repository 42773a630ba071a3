package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.transport.Link;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The leader's end of a link. It merges the responses and events that accumulate into one frame.
 */
final class ClientLink extends FramePacer.Output implements Link {
  private static final int MAX_FRAME_BYTES = 1 << 20;

  /** A gateway that has left this much unread gets its requests refused. */
  private static final long CONGESTED_BYTES = 16 << 20;

  /**
   * Events cannot be refused, so beyond this they close the connection, and the gateway
   * resubscribes.
   */
  private static final long MAX_UNSENT_BYTES = 64 << 20;

  final Set<String> subscribedObjectIds = new HashSet<>();
  private final LeaderTerm term;
  private final Link link;
  private List<GatewayMessage.CallResponse> responses = new ArrayList<>();
  private List<GatewayMessage.Event> events = new ArrayList<>();
  private int bufferedBytes;
  private boolean isClosed;

  ClientLink(LeaderTerm term, Link link) {
    this.term = term;
    this.link = link;
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Callable from any thread. */
  boolean isCongested() {
    return link.getUnsentBytes() > CONGESTED_BYTES;
  }

  void close() {
    isClosed = true;
  }

  /** Encodes {@code message} on the socket thread, so nothing in it may be modified afterwards. */
  @Override
  public void send(Message message) {
    sendFrame();
    term.sentFrameCount++;
    link.sendLater(message);
  }

  /** Callable from any thread. {@code message} may overtake earlier ones. */
  void sendUnordered(Message message) {
    link.send(message);
  }

  @Override
  public void executeAfterReads(Runnable task) {
    link.executeAfterReads(task);
  }

  void sendResponse(long requestId, GatewayMessage.Verdict verdict, byte[] reply) {
    responses.add(new GatewayMessage.CallResponse(requestId, verdict, reply));
    addBufferedBytes(reply.length);
  }

  void sendEvent(GatewayMessage.Event event) {
    events.add(event);
    addBufferedBytes(event.payload().length);
  }

  @Override
  int sendFrame() {
    int itemCount = responses.size() + events.size();
    if (!events.isEmpty() && link.getUnsentBytes() > MAX_UNSENT_BYTES) {
      link.closeConnection();
    }
    if (itemCount > 0) {
      Message results = new GatewayMessage.Results(responses, events);
      responses = new ArrayList<>();
      events = new ArrayList<>();
      bufferedBytes = 0;
      send(results);
    }
    return itemCount;
  }

  private void addBufferedBytes(int byteCount) {
    bufferedBytes += byteCount + 16;
    if (bufferedBytes >= MAX_FRAME_BYTES) {
      sendFrame();
    } else {
      term.frames.requestFrame(this);
    }
  }
}
