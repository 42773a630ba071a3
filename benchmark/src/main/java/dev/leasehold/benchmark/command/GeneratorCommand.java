package dev.leasehold.benchmark.command;

import dev.leasehold.benchmark.generator.GeneratorProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code leasehold bench generator}. */
@Command(
    name = "generator",
    description = "Run a part of the players of a benchmark on another machine.")
final class GeneratorCommand implements Callable<Integer> {
  @Mixin private final GeneratorOptions generatorOptions = new GeneratorOptions();

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      defaultValue = "${env:LEASEHOLD_CA_FILE}",
      description = "PEM certificate to trust for the gateways. Default: LEASEHOLD_CA_FILE.")
  private @Nullable Path certificateAuthorityFile;

  @Override
  public Integer call() throws IOException {
    GeneratorProcess.serveCoordinator(
        generatorOptions.getAddress(),
        Files.readAllBytes(generatorOptions.getKeyFile()),
        certificateAuthorityFile);
    return 0;
  }
}
