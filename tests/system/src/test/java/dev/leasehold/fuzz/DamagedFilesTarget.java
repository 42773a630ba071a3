package dev.leasehold.fuzz;

import dev.leasehold.store.storage.CorruptDataException;
import dev.leasehold.store.storage.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Valid files with damage. Random bytes would never pass a checksum, so the input is a list of
 * edits instead. The reader must return what was written or throw {@link CorruptDataException}:
 * after any other error, a replica would retry instead of being rebuilt.
 */
public abstract class DamagedFilesTarget implements FuzzTarget {
  /** File index (1 byte), kind of edit (1), offset (2), operand (1). */
  private static final int EDIT_BYTES = 5;

  private static final int EDIT_KIND_COUNT = 5;

  private final Path directory;
  private final Map<Path, byte[]> originals = new LinkedHashMap<>();

  protected DamagedFilesTarget(Path directory) {
    this.directory = directory;
  }

  protected abstract void writeFiles(Path directory) throws IOException;

  /** Reads the files, and asserts that their content is what was written. */
  protected abstract void verifyFiles(Path directory) throws IOException;

  @Override
  public final List<byte[]> createSeeds() throws IOException {
    writeFiles(directory);
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
        originals.put(file, Files.readAllBytes(file));
      }
    }
    List<byte[]> seeds = new ArrayList<>(List.of(new byte[EDIT_BYTES]));
    for (byte fileIndex = 0; fileIndex < originals.size(); fileIndex++) {
      for (byte kind = 0; kind < EDIT_KIND_COUNT; kind++) {
        seeds.add(new byte[] {fileIndex, kind, 16, 40, 9});
      }
    }
    return seeds;
  }

  @Override
  public int getMutationCount() {
    return 20;
  }

  @Override
  public final boolean decodeInput(byte[] input) throws IOException {
    DurableFiles.deleteRecursively(directory);
    int fileIndex = 0;
    for (Map.Entry<Path, byte[]> original : originals.entrySet()) {
      byte[] content = original.getValue().clone();
      for (int offset = 0;
          offset + EDIT_BYTES <= input.length && content != null && content.length > 0;
          offset += EDIT_BYTES) {
        if ((input[offset] & 0xFF) % originals.size() == fileIndex) {
          content = applyEdit(content, ByteBuffer.wrap(input, offset + 1, EDIT_BYTES - 1));
        }
      }
      Files.createDirectories(original.getKey().getParent());
      if (content != null) {
        Files.write(original.getKey(), content);
      }
      fileIndex++;
    }
    try {
      verifyFiles(directory);
      return true;
    } catch (CorruptDataException _) {
      return false;
    }
  }

  /** Returns null if the edit deletes the file. */
  private static byte[] applyEdit(byte[] content, ByteBuffer edit) {
    int kind = (edit.get() & 0xFF) % EDIT_KIND_COUNT;
    int offset = edit.getChar() % content.length;
    int operand = edit.get() & 0xFF;
    int endOffset = Math.min(content.length, offset + operand);
    switch (kind) {
      case 0 -> content[offset] ^= (byte) operand;
      case 1 -> Arrays.fill(content, offset, endOffset, (byte) 0);
      case 2 -> System.arraycopy(content, offset, content, endOffset, content.length - endOffset);
      default -> {
        return kind == 3 ? Arrays.copyOf(content, offset) : null;
      }
    }
    return content;
  }
}
