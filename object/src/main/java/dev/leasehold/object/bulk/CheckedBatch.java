package dev.leasehold.object.bulk;

import dev.leasehold.protocol.release.ReleaseManifest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of checking an {@link ImportBatch}.
 *
 * @param lines the valid lines before the first invalid one
 * @param error why the next line is invalid, or null if all are valid
 */
public record CheckedBatch(List<Line> lines, @Nullable String error) {

  public record Line(
      String id,
      @Nullable String holder,
      long moveCount,
      @Nullable String releaseMismatch,
      boolean needsRuntimeFile,
      @Nullable String originDigest,
      @Nullable String unknownTimerMethod) {}

  /** Converts each line as the import will, and discards the result. */
  public static CheckedBatch checkLines(ImportBatch batch, ImportRelease release) {
    List<Line> checked = new ArrayList<>();
    for (ImportBatch.Line line : batch.lines()) {
      try {
        ObjectLine object = ObjectLineParser.parseLine(line.json());
        ReleaseManifest manifest = release.selectManifest(object);
        object.buildObject(manifest, List.of(), false, ObjectHistory.NONE);
        checked.add(
            new Line(
                object.id(),
                object.holder(),
                object.moveCount(),
                object.findReleaseMismatch(manifest),
                object.needsRuntimeFile(),
                object.computeOriginDigest(),
                object.findUnknownTimerMethod(manifest)));
      } catch (IllegalArgumentException error) {
        return new CheckedBatch(checked, String.valueOf(error.getMessage()));
      }
    }
    return new CheckedBatch(checked, null);
  }
}
