package dev.leasehold.gateway.http;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.transport.machine.Ports;
import dev.leasehold.transport.netty.PortReservation;
import java.io.Closeable;
import java.net.BindException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class ReservedPortTest {
  @Test
  void onlyTheRestartedServerCanListenOnItsPort() throws Exception {
    InetAddress host = InetAddress.getLoopbackAddress();
    int port = Ports.reservePort();
    InetSocketAddress address = new InetSocketAddress(host, port);
    System.setProperty(PortReservation.PROPERTY, "true");
    try (Closeable _ = PortReservation.reserveAddress(address)) {
      for (int run = 0; run < 2; run++) {
        try (HttpServer _ = HttpServer.serveRoutes(address, null, new Routes())) {
          new Socket(host, port).close();
        }
        assertThatThrownBy(() -> new ServerSocket(port, 1, host).close())
            .isInstanceOf(BindException.class);
        assertThatThrownBy(() -> new Socket(host, port).close())
            .isInstanceOf(ConnectException.class);
      }
    } finally {
      System.clearProperty(PortReservation.PROPERTY);
    }
  }
}
