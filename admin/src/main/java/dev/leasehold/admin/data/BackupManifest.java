package dev.leasehold.admin.data;

import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.admin.PrivateFiles;
import dev.leasehold.protocol.FormatVersions;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.Frame;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Map;

/**
 * A backup's {@code manifest.json}. It is written last, so a backup without it is incomplete. Each
 * other file holds the raw storage entries of one group, as encoded {@code EntryPage}s that are
 * each preceded by a 32-bit length. An empty page ends it.
 *
 * @param time when the cut was taken, in ISO 8601
 * @param files by file name
 */
public record BackupManifest(
    int formatVersion, String time, ShardMap shardMap, Map<String, FileSummary> files) {
  /** A backup holds raw storage entries, so it has the version of the stored formats. */
  static final int FORMAT_VERSION = FormatVersions.LATEST_VERSION;

  static final String FILE_NAME = "manifest.json";

  private static final ObjectMapper JSON =
      new ObjectMapper()
          .addMixIn(ShardMap.class, ShardMapProperties.class)
          .enable(
              DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES,
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  @JsonIncludeProperties({"version", "ranges", "usesPartitionKeys", "emptyShardIds", "creationId"})
  private interface ShardMapProperties {}

  public record FileSummary(long byteCount, String sha256) {}

  static String getFileName(int groupId) {
    return groupId == Frame.CONTROL_GROUP_ID ? "control.data" : "shard-" + groupId + ".data";
  }

  static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException error) {
      throw new IllegalStateException("Every Java runtime must provide SHA-256", error);
    }
  }

  /** Returns the digest of {@code file} in hexadecimal. */
  public static String computeSha256(Path file) throws IOException {
    MessageDigest digest = createDigest();
    try (InputStream input = new DigestInputStream(Files.newInputStream(file), digest)) {
      input.transferTo(OutputStream.nullOutputStream());
    }
    return HexFormat.of().formatHex(digest.digest());
  }

  int[] listGroupIds() {
    return shardMap.listGroupIds().stream().mapToInt(Integer::intValue).toArray();
  }

  void writeTo(Path directory) throws IOException {
    PrivateFiles.write(
        directory.resolve(FILE_NAME),
        JSON.writerWithDefaultPrettyPrinter().writeValueAsString(this));
  }

  static BackupManifest readFrom(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      throw new IOException(directory + " is not a complete backup: it has no " + FILE_NAME);
    }
    try {
      JsonNode document = JSON.readTree(file.toFile());
      int version = document.path("formatVersion").asInt();
      if (version < 1 || version > FORMAT_VERSION) {
        throw new IOException(
            "%s has formatVersion %d, but this program reads only versions 1 to %d"
                .formatted(file, version, FORMAT_VERSION));
      }
      // Formats 1 to 4 have only the count. A staged copy of such a backup has the map.
      if (document.has("shardCount")) {
        int shardCount = document.path("shardCount").asInt();
        if (shardCount < 1 || shardCount > Frame.MAX_SHARD_COUNT) {
          throw new IOException("%s is damaged: it has shardCount %d".formatted(file, shardCount));
        }
        ((ObjectNode) document)
            .<ObjectNode>set("shardMap", JSON.valueToTree(ShardMap.createProvisional(shardCount)))
            .remove("shardCount");
      }
      BackupManifest manifest = JSON.treeToValue(document, BackupManifest.class);
      if (manifest.files.size() != manifest.shardMap.getShardCount() + 1) {
        throw new IOException(
            "%s is damaged: it lists %d files for %d shards"
                .formatted(file, manifest.files.size(), manifest.shardMap.getShardCount()));
      }
      return manifest;
    } catch (JsonProcessingException error) {
      throw new IOException(file + " is damaged: " + error.getOriginalMessage(), error);
    } catch (CharConversionException error) {
      throw new IOException(file + " is damaged: " + error.getMessage(), error);
    }
  }
}
