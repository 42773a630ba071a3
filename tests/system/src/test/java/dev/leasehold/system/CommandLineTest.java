package dev.leasehold.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.cli.Main;
import dev.leasehold.cli.Table;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class CommandLineTest {
  @TempDir Path directory;

  @Test
  void describesEveryCommandAndOption() {
    assertDescribed(Main.createCommandLine());
  }

  @Test
  void completesSubcommandsInBash() throws Exception {
    Path script =
        Files.writeString(
            directory.resolve("completion.sh"),
            CommandResult.execute("generate-completion").requireSuccess());
    Process bash =
        new ProcessBuilder(
                "bash",
                "-c",
                "source \"$0\"; COMP_LINE='leasehold cluster st'; COMP_WORDS=($COMP_LINE); COMP_CWORD=2; _complete_leasehold; echo ${COMPREPLY[@]}",
                script.toString())
            .redirectErrorStream(true)
            .start();

    assertThat(bash.inputReader(UTF_8).readAllLines()).containsExactly("status");
  }

  @Test
  void refusesInvalidClusterOptionsBeforeCreatingAnything() {
    Path data = directory.resolve("data");

    assertThat(
            CommandResult.execute("cluster", "up", "--data-dir", data, "--shards", 65)
                .requireFailure())
        .contains("between 1 and 64");
    assertThat(
            CommandResult.execute("cluster", "up", "--data-dir", data, "--world", directory)
                .requireFailure())
        .contains("is not a world");
    assertThat(CommandResult.execute("releases", "--data-dir", data).requireFailure())
        .contains("is not the data directory of a cluster");
    assertThat(data).doesNotExist();
  }

  @Test
  void reportsStatusOfStoppedCluster() throws Exception {
    LocalCluster.create(directory, new ClusterSize(2, 1, 1), 0);

    JsonNode status =
        CommandResult.execute("cluster", "status", "--data-dir", directory, "--json").requireJson();

    assertThat(status.path("nodes").findValuesAsText("up"))
        .containsExactly("false", "false", "false");
  }

  @Test
  void doesNotSignalProcessThatReusesPid() throws Exception {
    LocalCluster.create(directory, new ClusterSize(1, 1, 1), 0);
    Process unrelated = new ProcessBuilder("sleep", "30").start();
    try {
      Files.writeString(
          Files.createDirectory(directory.resolve("run")).resolve("worker-1.pid"),
          Long.toString(unrelated.pid()));
      CommandResult.execute("cluster", "down", "--data-dir", directory).requireSuccess();

      assertThat(unrelated.waitFor(200, TimeUnit.MILLISECONDS)).isFalse();
    } finally {
      unrelated.destroy();
    }
  }

  @Test
  void escapesTerminalControlCharactersInTables() {
    JsonNode row = JsonNodeFactory.instance.objectNode().put("chatText", "a\033[2J\nb");

    assertThat(Table.format(List.of(row), "chatText")).isEqualTo("CHAT TEXT\na\\x1b[2J\\nb");
  }

  private static void assertDescribed(CommandLine command) {
    var specification = command.getCommandSpec();
    assertThat(specification.usageMessage().description())
        .as(specification.qualifiedName())
        .isNotEmpty();
    specification.args().stream()
        .filter(argument -> !argument.hidden())
        .forEach(
            argument ->
                assertThat(argument.description())
                    .as(specification.qualifiedName() + " " + argument)
                    .isNotEmpty());
    command.getSubcommands().values().forEach(CommandLineTest::assertDescribed);
  }
}
