package dev.leasehold.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A blocking HTTP and WebSocket client that can also send what a conforming client would not. */
final class RawClient implements AutoCloseable {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final Socket socket;
  private final DataInputStream input;

  record Response(int status, String head, String body) {
    JsonNode parseBody() throws IOException {
      return MAPPER.readTree(body);
    }
  }

  record Frame(int opcode, byte[] payload) {}

  RawClient(Socket socket) throws IOException {
    this.socket = socket;
    socket.setSoTimeout(20_000);
    socket.setTcpNoDelay(true);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  static String formatRequest(String requestLine, String token, String body, String... headers) {
    return requestLine
        + " HTTP/1.1\r\n"
        + (token == null ? "" : "Authorization: Bearer " + token + "\r\n")
        + Stream.of(headers).map(header -> header + "\r\n").collect(Collectors.joining())
        + (body == null
            ? "\r\n"
            : "Content-Length: " + body.getBytes(UTF_8).length + "\r\n\r\n" + body);
  }

  static String formatHandshake(String token) {
    return formatRequest(
        "GET /v1/ws",
        token,
        null,
        "Connection: Upgrade",
        "Upgrade: websocket",
        "Sec-WebSocket-Version: 13",
        "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==");
  }

  /** Returns a client frame, with an all-zero mask, that announces {@code length} bytes. */
  static byte[] encodeFrame(int firstByte, int length, byte[] payload) {
    ByteBuf frame = Unpooled.buffer().writeByte(firstByte);
    if (length < 126) {
      frame.writeByte(0x80 | length);
    } else if (length < 65_536) {
      frame.writeByte(0xFE).writeShort(length);
    } else {
      frame.writeByte(0xFF).writeLong(length);
    }
    return ByteBufUtil.getBytes(frame.writeInt(0).writeBytes(payload));
  }

  Response sendRequest(String requestLine, String token, String body, String... headers)
      throws IOException {
    writeBytes(formatRequest(requestLine, token, body, headers).getBytes(UTF_8));
    return readResponse();
  }

  void writeBytes(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  Response readResponse() throws IOException {
    String head = readUntil("\r\n\r\n");
    int length =
        head.contains("content-length")
            ? Integer.parseInt(head.replaceAll("(?s).*content-length: (\\d+).*", "$1"))
            : 0;
    return new Response(
        Integer.parseInt(head.substring(9, 12)), head, new String(input.readNBytes(length), UTF_8));
  }

  String readChunk() throws IOException {
    String chunk =
        new String(input.readNBytes(Integer.parseInt(readUntil("\r\n").strip(), 16)), UTF_8);
    readUntil("\r\n");
    return chunk;
  }

  RawClient upgrade(String token) throws IOException {
    writeBytes(formatHandshake(token).getBytes(UTF_8));
    assertThat(readResponse().status()).isEqualTo(101);
    return this;
  }

  /** Sends {@code json}, in which single quotes stand for double quotes. */
  void sendMessage(String json) throws IOException {
    byte[] payload = json.replace('\'', '"').getBytes(UTF_8);
    writeBytes(encodeFrame(0x81, payload.length, payload));
  }

  /** Sends {@code json} as {@link #sendMessage} does, and returns the next message. */
  JsonNode exchangeMessage(String json) throws IOException {
    sendMessage(json);
    return readMessage();
  }

  /** Returns the next message, or an object with {@code closeCode}. */
  JsonNode readMessage() throws IOException {
    Frame frame = readFrame();
    return frame.opcode() == 8
        ? MAPPER.createObjectNode().put("closeCode", ByteBuffer.wrap(frame.payload()).getShort())
        : MAPPER.readTree(frame.payload());
  }

  Frame readFrame() throws IOException {
    int opcode = input.readUnsignedByte() & 0xF;
    int length = input.readUnsignedByte();
    return new Frame(
        opcode,
        input.readNBytes(
            length == 127
                ? (int) input.readLong()
                : length == 126 ? input.readUnsignedShort() : length));
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private String readUntil(String terminator) throws IOException {
    StringBuilder text = new StringBuilder();
    while (text.indexOf(terminator, text.length() - terminator.length()) < 0) {
      text.append((char) input.readUnsignedByte());
    }
    return text.toString();
  }
}
