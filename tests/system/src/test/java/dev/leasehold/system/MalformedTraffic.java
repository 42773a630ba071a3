package dev.leasehold.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.admin.cluster.LocalNode;
import dev.leasehold.protocol.shard.ChannelMessage;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.LinkMessage;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.transport.Connection;
import dev.leasehold.transport.Link;
import dev.leasehold.transport.netty.NettyEventLoop;
import dev.leasehold.transport.netty.NettyNetwork;
import dev.leasehold.transport.netty.NodeCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Sends a running cluster oversized, deeply nested and malformed input, and asserts each refusal.
 */
final class MalformedTraffic {
  private static final int TIMEOUT_MILLIS = 60_000;

  private MalformedTraffic() {}

  static void assertGatewayRefuses(LocalCluster cluster, String callPath) throws IOException {
    String head =
        "POST "
            + callPath
            + " HTTP/1.1\r\nAuthorization: Bearer "
            + cluster.readAdminToken()
            + "\r\n";
    Map<String, Integer> statusesByTail =
        Map.of(
            "Content-Length: 1000000\r\n\r\n" + "[".repeat(500_000) + "]".repeat(500_000),
            400,
            "Content-Length: 1000000\r\n\r\n" + "9".repeat(1_000_000),
            400,
            "Content-Length: -1\r\n\r\n",
            400,
            "Content-Length: 99999999999\r\n\r\n",
            413,
            "Transfer-Encoding: chunked\r\n\r\n7ffffff0\r\n" + " ".repeat(2 << 20),
            413);
    for (Map.Entry<String, Integer> entry : statusesByTail.entrySet()) {
      try (Socket socket = connectTo(cluster.getWorkers().getFirst())) {
        socket.getOutputStream().write((head + entry.getKey()).getBytes(UTF_8));
        assertThat(socket.getInputStream().readNBytes(12))
            .asString(UTF_8)
            .isEqualTo("HTTP/1.1 " + entry.getValue());
      }
    }
  }

  static void assertStoreRefuses(LocalCluster cluster) throws Exception {
    LocalNode store = cluster.getStores().getFirst();
    for (String input :
        List.of("GET / HTTP/1.1\r\n\r\n", "LSHD\0\1\0\0" + "\t\0\0\0" + "\0\0\0\0")) {
      try (Socket socket = connectTo(store)) {
        socket.getOutputStream().write(input.getBytes(UTF_8));
        assertThat(socket.getInputStream().readAllBytes())
            .as("at most a nonce")
            .hasSizeLessThanOrEqualTo(40);
      }
    }
    NettyNetwork network =
        new NettyNetwork(NodeCredentials.load(cluster.getCredentialsDirectory()), false, Map.of());
    try (NettyEventLoop loop = new NettyEventLoop("malformed")) {
      for (Message message :
          List.of(
              new LinkMessage.Request(1, new byte[] {-1}),
              new ChannelMessage.Transfer(1000, 1, List.of()))) {
        CompletableFuture<Boolean> closing = new CompletableFuture<>();
        network.connect(store.formatAddress(), loop, new ShardSender(message, closing));
        assertThat(closing.get(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS))
            .as("sent %s", message)
            .isTrue();
      }
    }
  }

  private static Socket connectTo(LocalNode node) throws IOException {
    Socket socket = new Socket(InetAddress.ofLiteral(LocalNode.HOST), node.port());
    socket.setSoTimeout(TIMEOUT_MILLIS);
    return socket;
  }

  /**
   * Sends one message to the leader of shard 0. When the connection closes, it reports whether it
   * did.
   */
  private static final class ShardSender implements Connection.Listener {
    private final Message message;
    private final CompletableFuture<Boolean> closing;
    private Link link;
    private boolean hasSent;

    ShardSender(Message message, CompletableFuture<Boolean> closing) {
      this.message = message;
      this.closing = closing;
    }

    @Override
    public void onOpened(Connection connection) {
      link = Link.create(connection, 0, 1);
    }

    @Override
    public void onFrame(byte[] bytes) {
      Frame frame = Frame.CODEC.decode(bytes);
      if (frame.groupId() == 0
          && frame.message() instanceof LinkMessage.LeaderAnnouncement announcement) {
        link.send(new LinkMessage.OpenLink(announcement.term()));
        link.send(message);
        hasSent = true;
      }
    }

    @Override
    public void onClosed() {
      closing.complete(hasSent);
    }
  }
}
