package dev.leasehold.benchmark.feature;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.benchmark.access.BulkImport;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.workload.ScriptResources;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The scripts and objects that all fixtures of the feature benchmark share. */
final class FeatureWorld {
  private final TargetCluster cluster;
  private final Map<String, String> scripts;
  private final Set<String> importedTypes = new HashSet<>();

  FeatureWorld(TargetCluster cluster) throws IOException {
    this.cluster = cluster;
    scripts =
        ScriptResources.readScripts(
            FeatureWorld.class, "probe", "guild", "arena", "beacon", "crowd");
    String crowd = requireNonNull(scripts.remove("scripts/crowd.js"));
    SearchFeatures.CROWD_SIZES.forEach(size -> scripts.put("scripts/crowd" + size + ".js", crowd));
  }

  void deployScripts(boolean publishesLedger) {
    Map<String, String> files = new HashMap<>(scripts);
    files.put("leasehold.json", "{\"publishLedger\": " + publishesLedger + "}");
    cluster.getApi().deploy(files);
  }

  /** Returns a type with the objects 0 to {@code size - 1}, whose ranks equal their keys. */
  String importCrowd(int size) {
    String type = "crowd" + size;
    if (importedTypes.add(type)) {
      importLines(
          size,
          index -> "{\"id\":\"%s/%d\",\"state\":{\"rank\":%d}}".formatted(type, index, index));
      // Waits for the index, whose build would otherwise disturb the first measurement.
      cluster.getApi().call("leasehold-type/" + type, "find", Map.of("index", "byRank"));
    }
    return type;
  }

  void importLines(int lineCount, IntFunction<String> formatLine) {
    BulkImport.importChunks(
        cluster,
        1,
        _ ->
            IntStream.range(0, lineCount)
                .mapToObj(formatLine)
                .collect(Collectors.joining("\n", "", "\n"))
                .getBytes(UTF_8));
  }
}
