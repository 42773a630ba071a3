package dev.leasehold.peers.generator;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 client with keep-alive. A retry reuses the request's idempotency key. */
final class Client {
  record Response(int status, long value) {}

  final String pathPrefix, pathInfix, headers;
  final List<Deque<Socket>> idleSockets = new ArrayList<>();
  final LongAdder retryCount = new LongAdder();
  volatile int[] nodeIndexes;
  volatile int attemptTimeoutMs = 60_000;

  Client(Cluster cluster) {
    String[] parts = cluster.pathFormat.split("%[ds]", -1);
    pathPrefix = "POST " + parts[0];
    pathInfix = parts[1];
    headers = " HTTP/1.1\r\nhost: 127.0.0.1\r\n" + cluster.extraHeaders;
    nodeIndexes = IntStream.range(0, cluster.nodeProcesses.size()).toArray();
    for (int ignored : nodeIndexes) {
      idleSockets.add(new ConcurrentLinkedDeque<>());
    }
  }

  byte[] encodeRequest(int key, String method, String body) {
    var random = ThreadLocalRandom.current();
    UUID callId =
        new UUID(
            System.currentTimeMillis() << 16 | 0x7000 | random.nextInt(4096),
            random.nextLong() >>> 2 | 1L << 63);
    return (pathPrefix
            + key
            + pathInfix
            + method
            + headers
            + (method.startsWith("get") ? "" : "idempotency-key: " + callId + "\r\n")
            + (body.isEmpty() ? "" : "content-type: application/json\r\n")
            + "content-length: "
            + body.length()
            + "\r\n\r\n"
            + body)
        .getBytes(StandardCharsets.ISO_8859_1);
  }

  /** Returns the status and the body's first integer, or null if the response is incomplete. */
  static @Nullable Response parseResponse(byte[] bytes, int length) {
    String text = new String(bytes, 0, length, StandardCharsets.ISO_8859_1);
    int bodyIndex = text.indexOf("\r\n\r\n") + 4;
    if (bodyIndex < 4) {
      return null;
    }
    int headerIndex = Math.max(text.indexOf("ontent-length: "), text.indexOf("ontent-Length: "));
    if (headerIndex < 0) {
      throw new IllegalStateException("Response has no content-length: " + text);
    }
    if (length < bodyIndex + parseInteger(text, headerIndex)) {
      return null;
    }
    return new Response((int) parseInteger(text, 9), parseInteger(text, bodyIndex));
  }

  static long parseInteger(String text, int index) {
    while (index < text.length() && !Character.isDigit(text.charAt(index))) {
      index++;
    }
    long value = 0;
    while (index < text.length() && Character.isDigit(text.charAt(index))) {
      value = value * 10 + text.charAt(index++) - '0';
    }
    return value;
  }

  long callObject(int key, String method, String body) {
    byte[] request = encodeRequest(key, method, body), bytes = new byte[2048];
    Object lastFailure = null;
    for (long deadline = System.nanoTime() + 90_000_000_000L;
        System.nanoTime() < deadline;
        retryCount.increment()) {
      int[] indexes = nodeIndexes;
      int nodeIndex = indexes[ThreadLocalRandom.current().nextInt(indexes.length)];
      Socket socket = idleSockets.get(nodeIndex).pollFirst();
      try {
        if (socket == null) {
          socket = new Socket(Proxy.NO_PROXY);
          socket.setTcpNoDelay(true);
          socket.setSoLinger(true, 0);
          socket.connect(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 7400 + nodeIndex), 2000);
        }
        socket.setSoTimeout(attemptTimeoutMs);
        socket.getOutputStream().write(request);
        Response response = null;
        for (int length = 0; response == null; ) {
          int count = socket.getInputStream().read(bytes, length, bytes.length - length);
          if (count <= 0) {
            throw new EOFException();
          }
          length += count;
          response = parseResponse(bytes, length);
        }
        idleSockets.get(nodeIndex).addFirst(socket);
        if (response.status == 200) {
          return response.value;
        }
        lastFailure = new String(bytes, StandardCharsets.UTF_8).trim();
      } catch (IOException error) {
        lastFailure = error;
        closeSocket(socket);
      }
      if (!(lastFailure instanceof SocketTimeoutException)) {
        Benchmark.sleepMs(20);
      }
    }
    throw new IllegalStateException(
        "No result of " + method + " for key " + key + " within 90 s: " + lastFailure);
  }

  static void closeSocket(Socket socket) {
    try {
      socket.close();
    } catch (IOException _) {
      // The socket is not used again.
    }
  }

  void closeIdleSockets() {
    for (Deque<Socket> sockets : idleSockets) {
      for (Socket socket; (socket = sockets.poll()) != null; ) {
        closeSocket(socket);
      }
    }
  }

  /**
   * Keeps one increment in flight on each connection, from one selector thread, until {@code
   * isRunning} is false.
   */
  void runConnections(
      int firstIndex,
      int connectionCount,
      IntSupplier keys,
      BooleanSupplier isRunning,
      Completion completion)
      throws IOException {
    final class Connection {
      final ByteBuffer input = ByteBuffer.allocate(2048);
      final SocketChannel channel;
      byte[] request = {};
      int key;
      long startNanos;

      Connection(SocketChannel channel) {
        this.channel = channel;
      }

      void sendRequest(boolean isRetry) throws IOException {
        if (!isRetry) {
          key = keys.getAsInt();
          request = encodeRequest(key, "increment", "");
          startNanos = System.nanoTime();
        }
        input.clear();
        if (channel.write(ByteBuffer.wrap(request)) != request.length) {
          throw new IOException("Partial write of a request");
        }
      }
    }
    try (Selector selector = Selector.open()) {
      for (int index = 0; index < connectionCount; index++) {
        Connection connection =
            new Connection(
                SocketChannel.open(
                    new InetSocketAddress(
                        InetAddress.getLoopbackAddress(),
                        7400 + (firstIndex + index) % nodeIndexes.length)));
        connection
            .channel
            .setOption(StandardSocketOptions.TCP_NODELAY, true)
            .configureBlocking(false)
            .register(selector, SelectionKey.OP_READ, connection);
        connection.sendRequest(false);
      }
      for (int openCount = connectionCount; openCount > 0; selector.selectedKeys().clear()) {
        if (selector.select(60_000) == 0) {
          throw new IOException("No response within 60 s");
        }
        for (SelectionKey selected : selector.selectedKeys()) {
          Connection connection = (Connection) selected.attachment();
          if (connection.channel.read(connection.input) < 0) {
            throw new EOFException();
          }
          Response response = parseResponse(connection.input.array(), connection.input.position());
          if (response == null) {
            continue;
          }
          if (response.status != 200) {
            retryCount.increment();
            connection.sendRequest(true);
            continue;
          }
          completion.recordCall(connection.key, System.nanoTime() - connection.startNanos);
          if (isRunning.getAsBoolean()) {
            connection.sendRequest(false);
          } else {
            connection.channel.close();
            openCount--;
          }
        }
      }
    }
  }

  interface Completion {
    void recordCall(int key, long latencyNanos);
  }
}
