package dev.leasehold.cli.admin;

import picocli.CommandLine.Option;

/** The options of a paged listing. */
final class PageOptions {
  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Maximum number of rows. Default: ${DEFAULT-VALUE}.")
  int limit = 1000;

  @Option(names = "--after", paramLabel = "ID", description = "Start after this ID.")
  String after = "";
}
