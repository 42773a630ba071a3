package dev.leasehold.admin.data;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an import reads.
 *
 * @param sources count as one file, and are read in parallel
 * @param skipsRuntimeCheck whether to accept an export whose runtime file is missing or was written
 *     with other lines
 */
public record ImportInput(
    List<ImportSource> sources, @Nullable RuntimeFile runtimeFile, boolean skipsRuntimeCheck) {}
