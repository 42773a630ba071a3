package dev.leasehold.protocol.index;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.release.TypeManifest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * A run of {@code ctx.sendToType}, which is an object of {@link RuntimeTypes#BULK_SEND}.
 *
 * @param arguments JSON
 * @param sender the receivers' {@code ctx.caller}
 * @param ratePerSecond 0 for no limit
 */
public record BulkSend(
    String type, String method, String arguments, @Nullable String sender, long ratePerSecond) {
  public static final String START_METHOD = "start";
  public static final int MAX_ARGUMENT_BYTES = 64 << 10;
  public static final long MAX_RATE_PER_SECOND = 1_000_000;

  /** The name under which the job finds all objects of a type. */
  public static final String ID_INDEX = "leasehold:ids";

  private static final JsonFactory JSON = new JsonFactory();

  public static String getJobId(String key) {
    return RuntimeTypes.BULK_SEND.name() + "/" + key;
  }

  public static boolean isJobId(@Nullable String objectId) {
    return objectId != null && objectId.startsWith(getJobId(""));
  }

  /** Returns why no object of the release can receive this, or null. */
  public @Nullable String findError(ReleaseManifest release) {
    TypeManifest manifest = type.startsWith(RuntimeTypes.PREFIX) ? null : release.findType(type);
    if (manifest == null) {
      return "There is no type " + type;
    }
    return manifest.methods().contains(method)
        ? null
        : "The type " + type + " has no method " + method;
  }

  /** Returns the arguments of {@link #START_METHOD}. */
  public byte[] encodeStart() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JsonGenerator json = JSON.createGenerator(bytes)) {
      json.writeStartObject();
      json.writeStringField("type", type);
      json.writeStringField("method", method);
      json.writeStringField("argsJson", arguments);
      json.writeStringField("sender", sender);
      json.writeNumberField("ratePerSecond", ratePerSecond);
      json.writeEndObject();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    return bytes.toByteArray();
  }
}
