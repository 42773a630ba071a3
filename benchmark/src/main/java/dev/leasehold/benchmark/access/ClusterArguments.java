package dev.leasehold.benchmark.access;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** The options with which another process of the command line selects the cluster under test. */
public final class ClusterArguments {
  private ClusterArguments() {}

  /** Writes the token to a file in {@code directory}, which must be private. */
  public static List<String> formatArguments(TargetCluster cluster, Path directory)
      throws IOException {
    List<String> arguments = new ArrayList<>();
    arguments.add(
        cluster.getAdminClient().getUrls().stream()
            .map(URI::toString)
            .collect(Collectors.joining(",", "--url=", "")));
    arguments.add(
        "--token-file="
            + Files.writeString(directory.resolve("token"), cluster.getAdminClient().getToken()));
    if (cluster.getAuthorityFile() != null) {
      arguments.add("--ca-file=" + cluster.getAuthorityFile());
    }
    return arguments;
  }
}
