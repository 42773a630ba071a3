package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.transport.Link;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The leader's end of a link. It merges the responses and events of one loop iteration into one
 * frame.
 */
final class ClientLink extends LeaderTerm.BufferedOutput implements Link {
  private static final int MAX_FRAME_BYTES = 1 << 20;

  final Set<String> subscribedObjectIds = new HashSet<>();
  private final LeaderTerm term;
  private final Link link;
  private final List<GatewayMessage.CallResponse> responses = new ArrayList<>();
  private final List<GatewayMessage.Event> events = new ArrayList<>();
  private int bufferedBytes;
  private boolean isClosed;

  ClientLink(LeaderTerm term, Link link) {
    this.term = term;
    this.link = link;
  }

  boolean isClosed() {
    return isClosed;
  }

  void close() {
    isClosed = true;
  }

  @Override
  public void send(Message message) {
    flush();
    link.send(message);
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
  void flush() {
    if (bufferedBytes > 0 && !isClosed) {
      link.send(new GatewayMessage.Results(responses, events));
    }
    responses.clear();
    events.clear();
    bufferedBytes = 0;
  }

  private void addBufferedBytes(int byteCount) {
    bufferedBytes += byteCount + 16;
    if (bufferedBytes >= MAX_FRAME_BYTES) {
      flush();
    } else {
      term.requestFlush(this);
    }
  }
}
