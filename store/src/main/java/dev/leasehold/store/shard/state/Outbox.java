package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.shard.ChannelMessage;
import java.util.ArrayList;
import java.util.List;

/** The committed messages of one channel whose consumption is not yet known to be committed. */
public final class Outbox {
  private static final int BYTES_PER_TARGET = 128;

  private final List<ChannelMessage.Envelope> envelopes = new ArrayList<>();
  private long nextSequence;
  private long byteCount;

  record Row(long nextSequence, List<ChannelMessage.Envelope> envelopes) {}

  Outbox(Row row) {
    nextSequence = row.nextSequence();
    row.envelopes().forEach(this::addEnvelope);
  }

  Row toRow() {
    return new Row(nextSequence, new ArrayList<>(envelopes));
  }

  public List<ChannelMessage.Envelope> getEnvelopes() {
    return envelopes;
  }

  long getSentCount() {
    return nextSequence;
  }

  public long getByteCount() {
    return byteCount;
  }

  public static long estimateBytes(ChannelMessage.Envelope envelope) {
    return envelope.payload().length + (long) BYTES_PER_TARGET * envelope.targets().size();
  }

  ChannelMessage.Envelope append(String sender, List<String> targets, byte[] payload) {
    ChannelMessage.Envelope envelope =
        new ChannelMessage.Envelope(nextSequence, sender, targets, payload);
    nextSequence += targets.size();
    addEnvelope(envelope);
    return envelope;
  }

  void trim(ConsumedSet consumed) {
    int endIndex = 0;
    while (endIndex < envelopes.size()
        && envelopes.get(endIndex).firstSequence() < consumed.getEnd()) {
      endIndex++;
    }
    envelopes
        .subList(0, endIndex)
        .removeIf(
            envelope -> {
              boolean isConsumed =
                  consumed.containsRange(envelope.firstSequence(), envelope.targets().size());
              if (isConsumed) {
                byteCount -= estimateBytes(envelope);
              }
              return isConsumed;
            });
  }

  private void addEnvelope(ChannelMessage.Envelope envelope) {
    envelopes.add(envelope);
    byteCount += estimateBytes(envelope);
  }
}
