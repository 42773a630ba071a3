package dev.leasehold.admin.data;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an import reads.
 *
 * @param sources count as one file, and are read in parallel
 * @param skipsRuntimeCheck whether to accept an export whose runtime file is missing or was written
 *     with other lines
 * @param skipsExisting whether to skip the lines of objects that a call or script has created,
 *     instead of refusing the file
 */
public record ImportInput(
    List<ImportSource> sources,
    @Nullable RuntimeFile runtimeFile,
    boolean skipsRuntimeCheck,
    boolean skipsExisting) {
  public ImportInput(
      List<ImportSource> sources, @Nullable RuntimeFile runtimeFile, boolean skipsRuntimeCheck) {
    this(sources, runtimeFile, skipsRuntimeCheck, /* skipsExisting= */ false);
  }
}
