package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.cli.Main;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks the environment file of docs/operations.md, as the rehearsal reads it, against the
 * commands.
 */
class DocumentedDeploymentTest {
  private static final Path HOME = Path.of(System.getProperty("leasehold.home"));

  @ParameterizedTest
  @ValueSource(strings = {"store", "worker", "gateway"})
  void setsEveryRequiredOptionAndNoUnknownOne(String role) throws IOException {
    String unit = Files.readString(HOME.resolve("deploy/systemd/leasehold-" + role + ".service"));
    String commandLine = unit.replaceAll("(?s).*ExecStart=\\S+ ([^\n]*).*", "$1");
    List<String> arguments = new ArrayList<>(List.of(commandLine.split(" ")));
    for (String line : readDocumentedVariables(role)) {
      int separatorIndex = line.indexOf('=');
      String name = line.substring("LEASEHOLD_".length(), separatorIndex);
      arguments.add(
          "--" + name.toLowerCase(Locale.ROOT).replace('_', '-') + line.substring(separatorIndex));
    }

    var result = Main.createCommandLine().parseArgs(arguments.toArray(String[]::new));

    assertThat(result.subcommand().commandSpec().name()).isEqualTo(role);
  }

  private static List<String> readDocumentedVariables(String role) throws IOException {
    String script =
        "checkout=. && source deploy/rehearsal/hosts.sh && read_documented_variables $0";
    return new ProcessBuilder("bash", "-c", script, role + "-1")
        .directory(HOME.toFile())
        .start()
        .inputReader()
        .readAllLines();
  }
}
