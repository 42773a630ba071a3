package dev.leasehold.benchmark.command;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options by which a benchmark and its generators find each other. Both take the same values.
 */
final class GeneratorOptions {
  @Option(
      names = "--generator-address",
      paramLabel = "HOST:PORT",
      description = "Where the benchmark accepts its generators.")
  private String address = "";

  @Option(
      names = "--generator-key-file",
      paramLabel = "FILE",
      description = "Any secret file of which the benchmark and its generators have a copy.")
  private @Nullable Path keyFile;

  boolean isSpecified() {
    return !address.isEmpty() || keyFile != null;
  }

  InetSocketAddress getAddress() {
    if (!address.matches(".+:\\d{1,5}")) {
      throw new IllegalArgumentException(
          "--generator-address ('" + address + "') must have the form HOST:PORT");
    }
    int colonIndex = address.lastIndexOf(':');
    var resolved =
        new InetSocketAddress(
            address.substring(0, colonIndex), Integer.parseInt(address.substring(colonIndex + 1)));
    if (resolved.isUnresolved()) {
      throw new IllegalArgumentException(
          "--generator-address ('" + address + "') names an unknown host");
    }
    return resolved;
  }

  Path getKeyFile() {
    if (keyFile == null) {
      throw new IllegalArgumentException("generators need --generator-key-file");
    }
    return keyFile;
  }
}
