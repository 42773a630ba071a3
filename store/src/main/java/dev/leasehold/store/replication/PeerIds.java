package dev.leasehold.store.replication;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.PeerId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts node names to JRaft peer IDs. The log holds names only, so a node's address may change.
 */
final class PeerIds {
  private PeerIds() {}

  static PeerId toPeerId(String nodeName) {
    return new PeerId(nodeName, 1);
  }

  static Configuration toConfiguration(List<String> nodeNames) {
    return new Configuration(nodeNames.stream().map(PeerIds::toPeerId).toList());
  }

  static String parseName(String peerId) {
    return peerId.substring(0, peerId.indexOf(':'));
  }

  static List<String> toNames(@Nullable List<PeerId> peers) {
    return peers == null ? List.of() : peers.stream().map(PeerId::getIp).toList();
  }
}
