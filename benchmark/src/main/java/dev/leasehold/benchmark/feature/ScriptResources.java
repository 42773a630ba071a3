package dev.leasehold.benchmark.feature;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.benchmark.access.ClusterApi;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;

/** Deploys the one-type worlds that are packaged with the benchmarks. */
final class ScriptResources {
  private ScriptResources() {}

  static void deployScript(ClusterApi api, String fileName) throws IOException {
    try (InputStream input = requireNonNull(ScriptResources.class.getResourceAsStream(fileName))) {
      api.deploy(Map.of("scripts/" + fileName, new String(input.readAllBytes(), UTF_8)));
    }
  }
}
