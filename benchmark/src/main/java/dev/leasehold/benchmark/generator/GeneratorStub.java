package dev.leasehold.benchmark.generator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.SequenceWriter;
import dev.leasehold.benchmark.workload.Partition;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.Socket;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The coordinator's end of one generator's connection. Its {@link Generator} sends requests. */
final class GeneratorStub implements AutoCloseable {
  /** Above every wait within a request. It ends the wait for a generator whose machine is gone. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(5);

  final Partition partition;
  final String host;
  final String coordinatorHost;
  final FrameLink link;
  final Generator generator;
  private final String description;
  private final BlockingQueue<FrameLink.Frame> responses = new LinkedBlockingQueue<>();
  private volatile boolean isClosed;

  GeneratorStub(Partition partition, Socket socket) throws IOException {
    this.partition = partition;
    host = socket.getInetAddress().getHostAddress();
    coordinatorHost = socket.getLocalAddress().getHostAddress();
    link = new FrameLink(socket);
    description = "generator " + partition.index() + " at " + socket.getRemoteSocketAddress();
    generator =
        (Generator)
            Proxy.newProxyInstance(
                Generator.class.getClassLoader(),
                new Class<?>[] {Generator.class},
                (_, method, arguments) ->
                    sendRequest(method, Objects.requireNonNullElse(arguments, new Object[0])));
  }

  /** Starts a thread that passes each frame that is no response to {@code handler}. */
  void startReading(Consumer<FrameLink.Frame> handler) {
    Thread.ofPlatform().name("link-reader").daemon().start(() -> readFrames(handler));
  }

  @Override
  public void close() {
    isClosed = true;
    try {
      link.close();
    } catch (IOException _) {
      // Nothing is sent or read any more.
    }
  }

  private void readFrames(Consumer<FrameLink.Frame> handler) {
    try {
      while (true) {
        FrameLink.Frame frame = link.readFrame();
        switch (frame.kind()) {
          case RESULT, FAILURE -> responses.add(frame);
          default -> handler.accept(frame);
        }
      }
    } catch (IOException _) {
      close();
      responses.add(
          new FrameLink.Frame(FrameLink.Kind.FAILURE, 0, "it has disconnected".getBytes(UTF_8)));
    }
  }

  private synchronized @Nullable Object sendRequest(Method method, Object[] arguments) {
    try {
      if (isClosed) {
        throw new IOException("it has disconnected");
      }
      var request = new ByteArrayOutputStream();
      try (SequenceWriter values = FrameLink.JSON.writer().writeValues(request)) {
        values.write(method.getName()).writeAll(arguments);
      }
      link.sendFrame(FrameLink.Kind.REQUEST, request.toByteArray());
      FrameLink.Frame response = responses.poll(REQUEST_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      if (response == null) {
        close();
        throw new IOException("no response within " + REQUEST_TIMEOUT.toSeconds() + " s");
      } else if (response.kind() == FrameLink.Kind.FAILURE) {
        throw new IOException(new String(response.payload(), UTF_8));
      }
      return method.getReturnType() == void.class
          ? null
          : FrameLink.JSON.readValue(
              response.payload(), FrameLink.JSON.constructType(method.getGenericReturnType()));
    } catch (IOException e) {
      throw new UncheckedIOException(
          new IOException(
              "%s failed in %s: %s".formatted(description, method.getName(), e.getMessage()), e));
    } catch (InterruptedException e) {
      close(); // A later request would get this one's response.
      Thread.currentThread().interrupt();
      throw new IllegalStateException("The request to " + description + " was interrupted", e);
    }
  }
}
