package dev.leasehold.benchmark.command;

import dev.leasehold.benchmark.load.SocketRelay;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code leasehold bench relay}. */
@Command(
    name = "relay",
    description = "Hold part of the players' connections for a benchmark on another machine.")
final class RelayCommand implements Callable<Integer> {
  @Mixin private final RelayOptions relayOptions = new RelayOptions();

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      defaultValue = "${env:LEASEHOLD_CA_FILE}",
      description = "PEM certificate to trust for the gateways. Default: LEASEHOLD_CA_FILE.")
  private @Nullable Path certificateAuthorityFile;

  @Override
  public Integer call() throws IOException {
    SocketRelay.serveBenchmark(
        relayOptions.getAddress(),
        SocketRelay.deriveKey(relayOptions.getKeyFile()),
        certificateAuthorityFile);
    return 0;
  }
}
