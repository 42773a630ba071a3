package dev.leasehold.cli.data;

import dev.leasehold.admin.archive.Archive;
import dev.leasehold.admin.archive.CutReader;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Selects a cut of an archive. Include it with {@code @ArgGroup(exclusive = false)}. */
public final class ArchiveOptions {
  static final String TIME_DESCRIPTION =
      "Use the archive's last cut up to this time, such as "
          + TimeArguments.EXAMPLES
          + ", or 'latest'.";

  @Option(names = "--at", required = true, paramLabel = "TIME", description = TIME_DESCRIPTION)
  private String time = "";

  @Option(
      names = "--archive",
      required = true,
      paramLabel = "DIR",
      description = "A directory written by 'backup --follow'.")
  private Path directory = Path.of("");

  public CutReader openCut() throws IOException {
    return openCut(directory, time);
  }

  static CutReader openCut(Path directory, String time) throws IOException {
    TimeArguments times = TimeArguments.createLocal();
    Archive archive = new Archive(directory, times::formatTime);
    return time.equalsIgnoreCase("latest")
        ? archive.openLatestCut()
        : archive.openCutAt(times.parseTime("--at", time));
  }
}
