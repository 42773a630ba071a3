package dev.leasehold.cli.data;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.archive.CutReader;
import dev.leasehold.admin.archive.ObjectRestorer;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.data.RemoteLiveObjects;
import dev.leasehold.cli.ClusterOptions;
import dev.leasehold.cli.OutputOptions;
import dev.leasehold.cli.Table;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = "Revert the state, inventory and balances of objects to a cut of an archive.",
    footer = "%nExample: leasehold object restore player/ann player/bob --at 14:00 --archive DIR")
public final class ObjectRestoreCommand implements Callable<Integer> {
  private static final int MAX_LISTED_ITEM_COUNT = 3;

  @Parameters(paramLabel = "ID", arity = "1..*", description = "Object IDs, as type/key.")
  private List<String> objectIds = new ArrayList<>();

  @ArgGroup(exclusive = false, multiplicity = "1")
  private ArchiveOptions archive = new ArchiveOptions();

  @Option(
      names = "--take-from",
      paramLabel = "ID",
      description = "A holder that gives items back, and is not reverted. Repeatable.")
  private Set<String> giverIds = new LinkedHashSet<>();

  @Option(names = "--dry-run", description = "Check and print the changes, and make none.")
  private boolean isDryRun;

  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    AdminClient client = cluster.createAdminClient();
    try (CutReader cut = archive.openCut()) {
      RemoteLiveObjects world = new RemoteLiveObjects(client);
      ObjectRestorer.Result result =
          new ObjectRestorer(
                  cut, world, world.createClusterClock(), Thread::sleep, new SecureRandom())
              .restoreObjects(objectIds, giverIds, isDryRun);
      output.print(AdminClient.JSON.valueToTree(result), describeResult(result, cut));
    } finally {
      client.shutDownHttpClient();
    }
    return 0;
  }

  private String describeResult(ObjectRestorer.Result result, CutReader cut) {
    StringJoiner text = new StringJoiner("\n");
    text.add(
        Table.format(
            result.objects().stream().map(ObjectRestoreCommand::describeObject).toList(),
            "object",
            "state",
            "balances",
            "keeps"));
    if (!result.moves().isEmpty()) {
      text.add(
          Table.format(
              AdminClient.JSON.<JsonNode>valueToTree(result.moves()), "item", "from", "to"));
    }
    result.objects().stream()
        .filter(ObjectRestorer.ObjectChange::hadOpenHandler)
        .forEach(
            object ->
                text.add(
                    "warning: %s had an unfinished handler or hook in the cut, which does not continue."
                        .formatted(object.id())));
    String time = TimeArguments.createLocal().formatTime(cut.getInstant());
    return text.add(
            isDryRun
                ? "This would restore the cut of %s. Nothing was changed.".formatted(time)
                : "Restored %d objects to the cut of %s, with call ID %s."
                    .formatted(result.objects().size(), time, result.callId()))
        .toString();
  }

  private static JsonNode describeObject(ObjectRestorer.ObjectChange object) {
    List<String> balances = new ArrayList<>();
    object
        .balanceChanges()
        .forEach((currency, amount) -> balances.add("%+d %s".formatted(amount, currency)));
    List<String> kept = object.keptItems();
    return AdminClient.JSON
        .createObjectNode()
        .put("object", object.id())
        .put("state", object.isRevived() ? "revived" : object.changesState() ? "reverted" : "same")
        .put("balances", balances.isEmpty() ? null : String.join(", ", balances))
        .put(
            "keeps",
            kept.size() > MAX_LISTED_ITEM_COUNT
                ? kept.size() + " newer items"
                : kept.isEmpty() ? null : String.join(", ", kept));
  }
}
