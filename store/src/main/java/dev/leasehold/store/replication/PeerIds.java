package dev.leasehold.store.replication;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.PeerId;
import dev.leasehold.store.peer.ReplicaId;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts between replica IDs and JRaft peer IDs. The log holds no addresses, so a node's address
 * may change.
 */
final class PeerIds {
  private static final int VOTER_PORT = 1;

  /**
   * JRaft 1.4.1 refuses a change in which one peer ID is a voter and a learner, and starts no
   * election timer on a node that finds its own ID among the learners. With a separate ID, one
   * change promotes or demotes a replica.
   */
  private static final int LEARNER_PORT = 2;

  private PeerIds() {}

  static PeerId toPeerId(ReplicaId id) {
    return new PeerId(id.toString(), VOTER_PORT);
  }

  static Configuration toConfiguration(List<ReplicaId> voters, List<ReplicaId> learners) {
    return new Configuration(
        voters.stream().map(PeerIds::toPeerId).toList(),
        learners.stream().map(id -> new PeerId(id.toString(), LEARNER_PORT)).toList());
  }

  static ReplicaId parsePeerId(String peerId) {
    return ReplicaId.parse(peerId.substring(0, peerId.indexOf(':')));
  }

  static String parseName(String peerId) {
    return parsePeerId(peerId).nodeName();
  }

  static List<ReplicaId> toReplicaIds(@Nullable Collection<PeerId> peers) {
    return peers == null
        ? List.of()
        : peers.stream().map(peer -> ReplicaId.parse(peer.getIp())).toList();
  }
}
