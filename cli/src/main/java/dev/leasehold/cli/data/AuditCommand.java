package dev.leasehold.cli.data;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.admin.data.Auditor;
import dev.leasehold.cli.ClusterOptions;
import dev.leasehold.cli.OutputOptions;
import dev.leasehold.cli.Table;
import dev.leasehold.object.audit.AuditReport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "audit",
    description = "Check that every item has exactly one holder, and add up each currency.",
    footer =
        "%nIt reads one consistent cut, so the world may be running. Exits with 1 if it finds a violation.")
public final class AuditCommand implements Callable<Integer> {
  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    AuditReport report =
        Auditor.auditWorld(cluster.createAdminClient(), output.getErrorWriter()::println);
    List<String> lines = new ArrayList<>();
    lines.add(
        "%d objects, %d items, %d open exchanges"
            .formatted(report.objectCount(), report.itemCount(), report.openExchangeCount()));
    report.balances().forEach((currency, total) -> lines.add("Total " + currency + ": " + total));
    report
        .violations()
        .forEach(violation -> lines.add(violation.kind() + ": " + violation.message()));
    lines.add(
        report.ok() ? "Audit passed." : "Audit failed. Violations: " + report.violationCount());
    output.print(
        new ObjectMapper().valueToTree(report),
        lines.stream().map(Table::escapeControlCharacters).collect(Collectors.joining("\n")));
    return report.ok() ? 0 : 1;
  }
}
