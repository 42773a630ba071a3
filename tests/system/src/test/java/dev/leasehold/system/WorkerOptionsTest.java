package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkerOptionsTest {
  private static final String PREFIX = "-XX:CompileCommand=dontinline,";

  /** The JVM ignores a command for a method that was renamed. */
  @Test
  void namesOnlyExistingMethods() throws IOException, ClassNotFoundException {
    List<String> commands =
        Files.readAllLines(Path.of(System.getProperty("leasehold.home"), "bin", "worker.options"))
            .stream()
            .filter(line -> line.startsWith(PREFIX))
            .toList();

    assertThat(commands).isNotEmpty();
    for (String command : commands) {
      String[] names = command.substring(PREFIX.length()).split("::", 2);
      assertThat(Class.forName(names[0], false, getClass().getClassLoader()).getDeclaredMethods())
          .as(command)
          .anyMatch(method -> method.getName().equals(names[1]));
    }
  }
}
