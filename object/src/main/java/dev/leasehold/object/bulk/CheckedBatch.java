package dev.leasehold.object.bulk;

import dev.leasehold.protocol.ObjectIds;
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

  /**
   * One valid line.
   *
   * @param recordBytes the size of the object as one record, without its inventory and history
   * @param timerBytes a lower bound of the size of its timers, which a snapshot never splits
   */
  public record Line(
      String id,
      @Nullable String holder,
      long moveCount,
      @Nullable String releaseMismatch,
      boolean needsRuntimeFile,
      @Nullable String originDigest,
      @Nullable String unknownTimerMethod,
      int recordBytes,
      int timerBytes) {}

  /** Converts each line as the import will, and discards the result. */
  public static CheckedBatch checkLines(ImportBatch batch, ImportRelease release) {
    List<Line> checked = new ArrayList<>();
    for (ImportBatch.Line line : batch.lines()) {
      try {
        ObjectLine object = ObjectLineParser.parseLine(line.json());
        ReleaseManifest manifest = release.selectManifest(object);
        String mismatch = object.findReleaseMismatch(manifest);
        String typeName = ObjectIds.getType(object.id());
        if (mismatch != null
            && object.stateVersion()
                > release.reversedVersions().getOrDefault(typeName, Integer.MAX_VALUE)) {
          throw new IllegalArgumentException(
              mismatch
                  + ", and the reverse migrations of an earlier rollback would change its state; deploy that stateVersion first");
        }
        byte[] data = object.buildObject(manifest, List.of(), false, ObjectHistory.NONE).data();
        checked.add(
            new Line(
                object.id(),
                object.holder(),
                object.moveCount(),
                mismatch,
                object.needsRuntimeFile(),
                object.computeOriginDigest(),
                object.findUnknownTimerMethod(manifest),
                data.length,
                object.timers().stream()
                    .mapToInt(
                        timer ->
                            timer.name().length()
                                + timer.method().length()
                                + timer.arguments().length)
                    .sum()));
      } catch (IllegalArgumentException error) {
        return new CheckedBatch(checked, String.valueOf(error.getMessage()));
      }
    }
    return new CheckedBatch(checked, null);
  }
}
