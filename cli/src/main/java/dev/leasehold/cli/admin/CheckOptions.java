package dev.leasehold.cli.admin;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import picocli.CommandLine.Option;

/** The options that select how a release is checked against the stored objects. */
final class CheckOptions {
  @Option(
      names = "--check-all",
      description = "Run pending migrations on a copy of every object, instead of a sample.")
  private boolean checksAll;

  @Option(
      names = "--force",
      description = "Skip the checks of migrations, removed types and removed methods.")
  private boolean isForced;

  ObjectNode createRequestBody() {
    return JsonNodeFactory.instance.objectNode().put("checkAll", checksAll).put("force", isForced);
  }
}
