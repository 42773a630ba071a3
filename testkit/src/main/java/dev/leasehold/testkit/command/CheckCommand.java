package dev.leasehold.testkit.command;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.cli.ExtensionCommand;
import dev.leasehold.cli.OutputOptions;
import dev.leasehold.testkit.history.CheckReport;
import dev.leasehold.testkit.history.History;
import dev.leasehold.testkit.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Checks a saved history again. */
@Command(
    name = "check",
    description = "Check a history that 'chaos' recorded against every promise.")
public final class CheckCommand implements ExtensionCommand {
  @Parameters(paramLabel = "HISTORY", description = "A history in JSON Lines.")
  private @Nullable Path historyFile;

  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    CheckReport report =
        CheckReport.check(new History(HistoryFile.readEvents(Objects.requireNonNull(historyFile))));
    output.print(
        new ObjectMapper().valueToTree(report),
        "%s%n%s %s"
            .formatted(
                report.formatChecks(),
                report.isPassed() ? "PASS" : "FAIL",
                report.formatSummary()));
    return report.isPassed() ? 0 : 1;
  }
}
