package dev.leasehold.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.leasehold.protocol.object.ObjectReply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpResponseStatus;

/** Writes one JSON object on one line, straight into a network buffer. Names must be ASCII. */
public final class JsonOutput {
  private final ByteBuf buffer;
  private boolean isEmpty = true;

  /** Begins an object at the writer index of {@code buffer}. */
  public JsonOutput(ByteBuf buffer) {
    this.buffer = buffer.writeByte('{');
  }

  /** Returns {@code text} as a JSON string. Unpaired surrogates become question marks. */
  public static byte[] quoteString(String text) {
    StringBuilder quoted = new StringBuilder(text.length() + 8).append('"');
    JsonStringEncoder.getInstance().quoteAsString(text, quoted);
    return quoted.append('"').toString().getBytes(UTF_8);
  }

  public JsonOutput putString(String name, String value) {
    return putJson(name, quoteString(value));
  }

  public JsonOutput putNumber(String name, long value) {
    ByteBufUtil.writeAscii(writeName(name), Long.toString(value));
    return this;
  }

  /** Adds a member whose value is already UTF-8 JSON. */
  public JsonOutput putJson(String name, byte[] json) {
    writeName(name).writeBytes(json);
    return this;
  }

  /** Begins a nested object, which {@link #endObject} ends. */
  public JsonOutput beginObject(String name) {
    writeName(name).writeByte('{');
    isEmpty = true;
    return this;
  }

  public JsonOutput endObject() {
    buffer.writeByte('}');
    isEmpty = false;
    return this;
  }

  /** Adds the members of the RFC 9457 problem document for {@code error}. */
  public JsonOutput putProblem(ObjectReply.Failure error) {
    int status = error.code().getHttpStatus();
    putString("type", "about:blank");
    putString("title", HttpResponseStatus.valueOf(status).reasonPhrase());
    putNumber("status", status);
    putString("code", error.code().getWireName());
    putString("detail", error.message());
    if (error.reason() != null) {
      putString("reason", error.reason());
    }
    if (error.details() != null) {
      putJson("details", error.details());
    }
    if (error.isRetrySafe()) {
      putJson("retrySafe", "true".getBytes(UTF_8));
    }
    return this;
  }

  /** Ends the outermost object and returns the buffer. */
  public ByteBuf finish() {
    return buffer.writeByte('}');
  }

  private ByteBuf writeName(String name) {
    if (!isEmpty) {
      buffer.writeByte(',');
    }
    isEmpty = false;
    ByteBufUtil.writeAscii(buffer.writeByte('"'), name);
    return buffer.writeByte('"').writeByte(':');
  }
}
