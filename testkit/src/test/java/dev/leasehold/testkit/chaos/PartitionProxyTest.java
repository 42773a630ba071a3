package dev.leasehold.testkit.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class PartitionProxyTest {
  private final PartitionProxy proxy = new PartitionProxy();
  private Socket worker;
  private Socket store;

  @BeforeEach
  void connectThroughProxy() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket listener = new ServerSocket(0, 1, loopback)) {
      worker = new Socket(loopback, proxy.getPort("worker", "store", listener.getLocalPort()));
      store = listener.accept();
    }
  }

  @AfterEach
  void closeSockets() throws IOException {
    proxy.close();
    worker.close();
    store.close();
  }

  @Test
  void holdsBytesAndEndOfStreamInOneDirectionUntilUnblocked() throws IOException {
    proxy.block("worker", "store");
    worker.getOutputStream().write(1);
    store.getOutputStream().write(2);
    assertThat(worker.getInputStream().read()).isEqualTo(2);
    worker.close();
    store.setSoTimeout(200);
    assertThatThrownBy(store.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);

    proxy.unblockAll();
    store.setSoTimeout(0);
    assertThat(store.getInputStream().readAllBytes()).containsExactly(1);
  }

  @Test
  void discardsHeldBytesOnReset() throws IOException {
    proxy.block("store", "worker");
    store.getOutputStream().write(1);
    proxy.resetConnections("worker");
    proxy.unblockAll();
    assertThat(worker.getInputStream().read()).isEqualTo(-1);
  }
}
