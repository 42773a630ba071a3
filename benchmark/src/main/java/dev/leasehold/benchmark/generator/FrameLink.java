package dev.leasehold.benchmark.generator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * The connection between the coordinator and one generator, which must have the same version. A
 * thread of its own writes the frames, so that a slow peer blocks no sender.
 */
@SuppressWarnings("EnumOrdinal")
final class FrameLink implements AutoCloseable {
  enum Kind {
    /** To a generator: the method's name and each argument, as JSON values. */
    REQUEST,
    RESULT,
    FAILURE,
    VIOLATION,
    /** From a generator without a payload, and back with the coordinator's time. */
    CLOCK,
    /**
     * Between partitions. The index is the receiver's toward the coordinator, and then the
     * sender's.
     */
    MESSAGE,
    BROADCAST
  }

  @SuppressWarnings("ArrayRecordComponent") // Frames are not compared.
  record Frame(Kind kind, int partitionIndex, byte[] payload) {}

  /**
   * A snapshot has millions of different field names, which the parser would take for an attack.
   */
  static final ObjectMapper JSON =
      new ObjectMapper(
          JsonFactory.builder()
              .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
              .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
              .build());

  static final int KEY_BYTES = 32;

  private static final Kind[] KINDS = Kind.values();
  private static final int BUFFER_BYTES = 64 << 10;

  private final Socket socket;
  private final DataInputStream input;
  private final BlockingQueue<Frame> unsentFrames = new LinkedBlockingQueue<>();
  private final Thread writer;

  FrameLink(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream(), BUFFER_BYTES));
    writer = Thread.ofPlatform().name("link-writer").daemon().start(this::writeFrames);
  }

  /** Returns what a generator sends first, to prove that it has a copy of {@code secret}. */
  static byte[] deriveKey(byte[] secret) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update("leasehold bench generator".getBytes(UTF_8));
      return digest.digest(secret);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JVM has SHA-256", e);
    }
  }

  void sendFrame(Kind kind, byte[] payload) {
    sendFrame(kind, 0, payload);
  }

  void sendFrame(Kind kind, int partitionIndex, byte[] payload) {
    if (!socket.isClosed()) {
      unsentFrames.add(new Frame(kind, partitionIndex, payload));
    }
  }

  /** Throws once the connection has closed. */
  Frame readFrame() throws IOException {
    var frame = new Frame(KINDS[input.readByte()], input.readInt(), new byte[input.readInt()]);
    input.readFully(frame.payload());
    return frame;
  }

  @Override
  public void close() throws IOException {
    writer.interrupt();
    socket.close();
  }

  private void writeFrames() {
    try (var output =
        new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), BUFFER_BYTES))) {
      while (true) {
        Frame frame = unsentFrames.take();
        output.writeByte(frame.kind().ordinal());
        output.writeInt(frame.partitionIndex());
        output.writeInt(frame.payload().length);
        output.write(frame.payload());
        if (unsentFrames.isEmpty()) {
          output.flush();
        }
      }
    } catch (IOException | InterruptedException _) {
      // The socket is closed now, which the reader reports.
    }
  }
}
