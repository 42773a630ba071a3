package dev.leasehold.benchmark.command;

import dev.leasehold.benchmark.Fault;
import dev.leasehold.benchmark.WorldOptions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the phases that follow the steady-state one. */
final class FaultOptions {
  private static final Pattern EXTERNAL_FAULT =
      Pattern.compile("([^@]+)@(\\+?)(\\d{1,12}(?:\\.\\d+)?)");

  @Option(
      names = "--faults",
      paramLabel = "FAULT",
      split = ",",
      description =
          "Faults to apply in sequence after the steady-state phase: ${COMPLETION-CANDIDATES}.")
  private List<Fault> faults = new ArrayList<>();

  @Option(
      names = "--external-fault",
      paramLabel = "NODES@TIME",
      description =
          "Measure a failure that you cause: node names separated by commas, and seconds since 1970,"
              + " or +SECONDS after the steady-state phase."
              + " A name can also be :leader, :hot-worker, :all or :none. Repeatable.")
  private List<String> externalFaults = new ArrayList<>();

  @Option(
      names = "--fault-duration",
      paramLabel = "SECONDS",
      defaultValue = "10",
      description = "Least time from a fault to its repair. Default: ${DEFAULT-VALUE}.")
  private double faultSeconds;

  @Option(
      names = "--repair-duration",
      paramLabel = "SECONDS",
      description = "Least time from a repair to the next fault. Default: the fault duration.")
  private @Nullable Double repairSeconds;

  @Option(
      names = "--burst-factors",
      paramLabel = "F",
      split = ",",
      defaultValue = "3",
      description =
          "Multiples of the command rate; 'burst' has one phase for each. Default: ${DEFAULT-VALUE}.")
  private List<Double> burstFactors = new ArrayList<>();

  List<Fault> getFaults() {
    return faults;
  }

  List<WorldOptions.ExternalFault> getExternalFaults() {
    return externalFaults.stream().map(FaultOptions::parseExternalFault).toList();
  }

  Duration getFaultDuration() {
    return BenchSupport.parseSeconds("--fault-duration", faultSeconds);
  }

  Duration getRepairDuration() {
    return repairSeconds == null
        ? getFaultDuration()
        : BenchSupport.parseSeconds("--repair-duration", repairSeconds);
  }

  List<Double> getBurstFactors() {
    burstFactors.forEach(
        factor -> BenchSupport.requireInRange("--burst-factors", factor, 1.01, 1000));
    return burstFactors;
  }

  private static WorldOptions.ExternalFault parseExternalFault(String text) {
    Matcher parts = EXTERNAL_FAULT.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "--external-fault ('"
              + text
              + "') must have the form NODE,NODE@SECONDS_SINCE_1970 or NODE,NODE@+SECONDS");
    }
    boolean isRelative = !parts.group(2).isEmpty();
    Duration offset = Duration.ofMillis(Math.round(1000 * Double.parseDouble(parts.group(3))));
    Instant time = Instant.EPOCH.plus(offset);
    if (!isRelative && time.isBefore(Instant.now())) {
      throw new IllegalArgumentException(
          "--external-fault ('" + text + "') is in the past: " + time);
    }
    return new WorldOptions.ExternalFault(
        List.of(parts.group(1).split(",", -1)), offset, isRelative);
  }
}
