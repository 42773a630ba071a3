package dev.leasehold.cli.node;

import static java.util.Objects.requireNonNull;

import dev.leasehold.store.node.DataDirectory;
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
    name = "recover",
    description =
        "Let a stopped store node continue although most of its peers, or their disks, are lost.",
    footer =
        "%nRun it on every surviving store node. If one node is lost and the cluster still serves calls, use 'node remove' instead.")
public final class RecoverCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;

  @Parameters(
      paramLabel = "DIR",
      description = "Data directory of a surviving, stopped store node.")
  private Path directory = Path.of("");

  @Option(
      names = "--lost",
      split = ",",
      paramLabel = "NAME",
      description =
          "The lost store nodes. Their names cannot be used again. Omit it if they restart with empty directories.")
  private List<String> lostNames = new ArrayList<>();

  @Option(
      names = "--accept-data-loss",
      description = "Confirm that acknowledged writes may be lost.")
  private boolean acceptsDataLoss;

  @Override
  public Integer call() throws IOException {
    if (!acceptsDataLoss) {
      throw new IllegalArgumentException(
          "writes that only the lost nodes stored will be lost although they were acknowledged."
              + " Shards may then disagree, so items can be duplicated or lost and calls between objects can hang."
              + " Restoring a backup gives a consistent but older world. To proceed, add --accept-data-loss");
    }
    DataDirectory.declareNodesLost(directory, lostNames);
    requireNonNull(spec)
        .commandLine()
        .getOut()
        .println(
            lostNames.isEmpty()
                ? "At its next start the node continues from its own data, which its empty peers copy. Then run 'leasehold audit'."
                : "At its next start the node proceeds without "
                    + lostNames
                    + ". Then run 'leasehold audit' and add store nodes under new names.");
    return 0;
  }
}
