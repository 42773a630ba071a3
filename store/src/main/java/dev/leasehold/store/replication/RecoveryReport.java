package dev.leasehold.store.replication;

import dev.leasehold.protocol.codec.Codec;
import java.util.List;

/**
 * What a replica tells a restarted peer.
 *
 * @param oldVoters the other half of a joint configuration, or empty
 */
record RecoveryReport(
    long term, LogPosition lastPosition, List<String> voters, List<String> oldVoters) {
  static final Codec<RecoveryReport> CODEC = Codec.of(RecoveryReport.class);
  static final RecoveryReport EMPTY = new RecoveryReport(0, LogPosition.NONE, List.of(), List.of());
}
