package dev.leasehold.cli.admin;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.leasehold.admin.client.WorldFiles;
import dev.leasehold.cli.OutputOptions;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.script.InvalidReleaseException;
import dev.leasehold.script.ScriptEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "validate",
    description = "Check a world's scripts as 'deploy' does, without a cluster.")
public final class ValidateCommand implements Callable<Integer> {
  @Parameters(paramLabel = "WORLD", description = "Directory that contains scripts/.")
  private Path worldDirectory = Path.of("");

  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    ReleaseManifest manifest;
    try {
      manifest =
          ScriptEngine.validateDeployment(
              WorldFiles.readScripts(worldDirectory), System.currentTimeMillis());
    } catch (InvalidReleaseException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
    output.print(
        JsonNodeFactory.instance.objectNode().put("typeCount", manifest.types().size()),
        "The scripts are valid.");
    return 0;
  }
}
