package dev.leasehold.benchmark.generator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import dev.leasehold.admin.cluster.JvmOptions;
import dev.leasehold.benchmark.load.ReferenceClock;
import dev.leasehold.transport.machine.Polling;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Connects a {@link PartitionGenerator} to its coordinator, and serves that one's requests. */
public final class GeneratorProcess {
  private static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration CONNECT_INTERVAL = Duration.ofMillis(200);
  private static final int CONNECT_ATTEMPT_MILLIS = 5000;
  private static final long CLOCK_INTERVAL_MILLIS = 50;

  private final FrameLink link;
  private final ReferenceClock clock = new ReferenceClock();
  private final PartitionGenerator generator;
  private final ExecutorService requestThread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("requests").daemon().factory());
  private volatile long clockRequestNanos;

  private GeneratorProcess(FrameLink link, @Nullable Path authorityFile) {
    this.link = link;
    generator = new PartitionGenerator(link, clock, authorityFile);
  }

  /** The entry point of {@link #startProcess}. */
  public static void main(String[] arguments) throws IOException {
    serveCoordinator(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[0])),
        System.in.readAllBytes(),
        arguments[1].isEmpty() ? null : Path.of(arguments[1]));
  }

  /** Starts a generator that connects to {@code port} on this machine. */
  static Process startProcess(int port, byte[] secret, @Nullable Path authorityFile)
      throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseZGC",
                "-XX:SoftMaxHeapSize=1g",
                "-XX:-ZUncommit",
                JvmOptions.formatFileOption("node.options"),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                GeneratorProcess.class.getName(),
                Integer.toString(port),
                Objects.toString(authorityFile, ""))
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try (OutputStream input = process.getOutputStream()) {
      input.write(secret);
    }
    return process;
  }

  /** Waits for the coordinator at {@code address} to start, and returns when it has ended. */
  public static void serveCoordinator(
      InetSocketAddress address, byte[] secret, @Nullable Path authorityFile) throws IOException {
    try (Socket socket = connectToCoordinator(address)) {
      socket.getOutputStream().write(FrameLink.deriveKey(secret));
      try (var link = new FrameLink(socket)) {
        if (!new GeneratorProcess(link, authorityFile).serveFrames()) {
          throw new IOException(
              "the benchmark at "
                  + address
                  + " has another key file or enough generators, or ended before its load");
        }
      }
    }
  }

  private static Socket connectToCoordinator(InetSocketAddress address) throws IOException {
    long deadlineNanos = System.nanoTime() + CONNECT_TIMEOUT.toNanos();
    while (true) {
      var socket = new Socket();
      try {
        socket.connect(address, CONNECT_ATTEMPT_MILLIS);
        return socket;
      } catch (IOException e) {
        socket.close();
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException(
              "no benchmark listened at %s within %d s"
                  .formatted(address, CONNECT_TIMEOUT.toSeconds()),
              e);
        }
        Polling.sleepFor(CONNECT_INTERVAL);
      }
    }
  }

  /** Returns whether there was any request before the connection closed. */
  private boolean serveFrames() {
    boolean hasRequest = false;
    requestTime();
    try (generator) {
      while (true) {
        FrameLink.Frame frame = link.readFrame();
        switch (frame.kind()) {
          case REQUEST -> {
            hasRequest = true;
            requestThread.execute(() -> handleRequest(frame.payload()));
          }
          case MESSAGE -> generator.receiveMessage(frame.partitionIndex(), frame.payload());
          case CLOCK -> {
            clock.addSample(
                clockRequestNanos, ByteBuffer.wrap(frame.payload()).getLong(), System.nanoTime());
            CompletableFuture.delayedExecutor(CLOCK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
                .execute(this::requestTime);
          }
          default ->
              throw new IllegalStateException(
                  "The coordinator sent a frame of kind " + frame.kind());
        }
      }
    } catch (IOException _) {
      return hasRequest;
    } finally {
      requestThread.shutdownNow();
    }
  }

  private void requestTime() {
    clockRequestNanos = System.nanoTime();
    link.sendFrame(FrameLink.Kind.CLOCK, new byte[0]);
  }

  private void handleRequest(byte[] request) {
    try (JsonParser parser = FrameLink.JSON.createParser(request)) {
      String methodName = FrameLink.JSON.readValue(parser, String.class);
      Method method =
          Arrays.stream(Generator.class.getMethods())
              .filter(candidate -> candidate.getName().equals(methodName))
              .findFirst()
              .orElseThrow(
                  () -> new IOException("this version has no request '" + methodName + "'"));
      List<Object> arguments = new ArrayList<>();
      for (java.lang.reflect.Type type : method.getGenericParameterTypes()) {
        parser.nextToken();
        arguments.add(FrameLink.JSON.readValue(parser, FrameLink.JSON.constructType(type)));
      }
      link.sendFrame(
          FrameLink.Kind.RESULT,
          FrameLink.JSON.writeValueAsBytes(method.invoke(generator, arguments.toArray())));
    } catch (IOException | ReflectiveOperationException | RuntimeException | OutOfMemoryError e) {
      Throwable cause = e instanceof InvocationTargetException ? e.getCause() : e;
      link.sendFrame(FrameLink.Kind.FAILURE, String.valueOf(cause).getBytes(UTF_8));
    }
  }
}
