package dev.leasehold.admin.archive;

import dev.leasehold.protocol.FormatVersions;
import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.store.storage.CorruptDataException;
import dev.leasehold.store.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The layout of an archive's directory: {@code archive.index}, a manifest for each cut in {@code
 * cuts}, and their rows in {@code layers}. Replacing the index adds or removes cuts; no other file
 * ever changes.
 */
record ArchiveFiles(Path directory) {
  static final String INDEX_NAME = "archive.index";

  private static final Codec<Index> INDEX_CODEC = Codec.of(Index.class);
  private static final Pattern CUT_NAME = Pattern.compile("(\\d{1,18})-(.+)\\.cut");
  private static final DateTimeFormatter NAME_TIME =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSSX").withZone(ZoneOffset.UTC);

  /**
   * The archive has the cuts {@code firstCut <= number <= lastCut}.
   *
   * @param clusterId empty before the first cut
   */
  record Index(int formatVersion, long archiveId, String clusterId, long firstCut, long lastCut) {}

  Path getCutDirectory() {
    return directory.resolve("cuts");
  }

  Path getLayerDirectory() {
    return directory.resolve("layers");
  }

  Path getLayerPath(ArchivedCut.Layer layer) {
    return getLayerDirectory().resolve(layer.fileName());
  }

  Path getCutPath(long number, long timeMillis) {
    return getCutDirectory()
        .resolve(
            "%08d-%s.cut".formatted(number, NAME_TIME.format(Instant.ofEpochMilli(timeMillis))));
  }

  boolean hasIndex() {
    return Files.exists(directory.resolve(INDEX_NAME));
  }

  Index readIndex() throws IOException {
    if (!hasIndex()) {
      throw new IOException(
          "%s is not an archive of 'backup --follow': it has no %s"
              .formatted(directory, INDEX_NAME));
    }
    return readFile(directory.resolve(INDEX_NAME), INDEX_CODEC);
  }

  void writeIndex(Index index) throws IOException {
    DurableFiles.writeChecked(directory.resolve(INDEX_NAME), INDEX_CODEC.encode(index));
  }

  /** Returns the times of the cuts of {@code index} whose manifests exist, by number. */
  NavigableMap<Long, Long> listCutTimes(Index index) throws IOException {
    NavigableMap<Long, Long> times = new TreeMap<>();
    for (Path file : DurableFiles.listDirectory(getCutDirectory())) {
      Matcher name = CUT_NAME.matcher(file.getFileName().toString());
      long number = name.matches() ? Long.parseLong(name.group(1)) : 0;
      if (number >= index.firstCut() && number <= index.lastCut()) {
        try {
          times.put(number, NAME_TIME.parse(name.group(2), Instant::from).toEpochMilli());
        } catch (DateTimeParseException _) {
          // The file is no manifest, so the cut is reported as missing.
        }
      }
    }
    return times;
  }

  ArchivedCut readCut(long number, long timeMillis) throws IOException {
    Path file = getCutPath(number, timeMillis);
    ArchivedCut cut = readFile(file, ArchivedCut.CODEC);
    if (cut.number() != number || cut.timeMillis() != timeMillis) {
      throw new CorruptDataException(
          "%s is damaged: it describes cut %d of %s"
              .formatted(file, cut.number(), Instant.ofEpochMilli(cut.timeMillis())));
    }
    return cut;
  }

  void writeCut(ArchivedCut cut) throws IOException {
    DurableFiles.syncPath(getLayerDirectory());
    DurableFiles.writeChecked(
        getCutPath(cut.number(), cut.timeMillis()), ArchivedCut.CODEC.encode(cut));
  }

  /** The encoded value begins with its format version. */
  private static <T> T readFile(Path file, Codec<T> codec) throws IOException {
    byte[] content = DurableFiles.readChecked(file);
    if (content == null) {
      throw new CorruptDataException(file + " is missing");
    }
    try {
      int version = new ByteReader(content).readInt();
      if (version > FormatVersions.LATEST_VERSION) {
        throw new IOException(
            "%s has format version %d, but this program reads versions up to %d"
                .formatted(file, version, FormatVersions.LATEST_VERSION));
      }
      return codec.decode(content);
    } catch (DecodingException error) {
      throw new CorruptDataException(file + " is damaged: " + error.getMessage(), error);
    }
  }
}
