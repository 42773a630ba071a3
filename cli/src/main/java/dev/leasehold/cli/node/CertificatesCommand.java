package dev.leasehold.cli.node;

import static java.util.Objects.requireNonNull;

import dev.leasehold.transport.netty.CredentialFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "certificates",
    description = "Create the secret and the TLS certificates of a cluster.",
    footer = "%nCopy DIR to every node and pass it as --credentials-dir. Clients need only ca.pem.")
public final class CertificatesCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;

  @Parameters(paramLabel = "DIR", description = "Output directory. No file is overwritten.")
  private Path directory = Path.of("");

  @Option(
      names = "--host",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description = "DNS name, wildcard or IP address at which clients reach the workers.")
  private List<String> hosts = new ArrayList<>();

  @Option(names = "--days", paramLabel = "N", description = "Validity period. Default: 3650.")
  private int validityDays = 3650;

  @Override
  public Integer call() throws IOException {
    CredentialFiles.createCertificates(directory, hosts, validityDays);
    requireNonNull(spec)
        .commandLine()
        .getOut()
        .println(directory + " has cluster.secret, ca.pem, node.pem and node.key.");
    return 0;
  }
}
