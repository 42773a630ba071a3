package dev.leasehold.benchmark.command;

import dev.leasehold.benchmark.TimelinePlot;
import dev.leasehold.benchmark.WorldReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code leasehold bench plot}. */
@Command(
    name = "plot",
    description = "Draw the latency, CPU and memory timeline of a report as SVG.")
final class PlotCommand implements Callable<Integer> {
  @Parameters(
      index = "0",
      paramLabel = "REPORT",
      description = "A file written by 'bench --report'.")
  private Path reportFile = Path.of("");

  @Parameters(index = "1", paramLabel = "SVG", description = "The file to write.")
  private Path outputFile = Path.of("");

  @Override
  public Integer call() throws IOException {
    Files.writeString(
        outputFile,
        TimelinePlot.renderSvg(
            BenchSupport.JSON.readValue(reportFile.toFile(), WorldReport.class)));
    return 0;
  }
}
