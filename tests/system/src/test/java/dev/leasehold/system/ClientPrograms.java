package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.admin.cluster.LocalCluster;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Runs tests in JavaScript and C# against a cluster, and keeps their files in {@code directory}.
 */
record ClientPrograms(LocalCluster cluster, Path directory) {
  private static final Path HOME = Path.of(System.getProperty("leasehold.home"));
  private static final Path SOURCE_DIRECTORY = HOME.resolve("tests/system/src/test");

  /** The world that these tests expect. */
  static final Path WORLD_DIRECTORY = SOURCE_DIRECTORY.resolve("js/world");

  /** Returns the path of the program. */
  String compileCsharp(String mainClass) throws Exception {
    String program = directory.resolve(mainClass + ".exe").toString();
    runProgram(
        "mcs",
        "-warnaserror",
        "-main:" + mainClass,
        "-out:" + program,
        "-reference:/usr/lib/cli/Newtonsoft.Json-5.0/Newtonsoft.Json.dll",
        "-recurse:" + HOME.resolve("clients/csharp/Runtime/*.cs"),
        "-recurse:" + SOURCE_DIRECTORY.resolve("csharp/*.cs"));
    return program;
  }

  void runNodeTest(String fileName) throws Exception {
    runProgram("node", SOURCE_DIRECTORY.resolve("js").resolve(fileName).toString());
  }

  void runProgram(String... command) throws Exception {
    Path outputFile = Files.createTempFile(directory, command[0], ".log");
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(outputFile.toFile());
    Map<String, String> environment = builder.environment();
    environment.put(
        "LEASEHOLD_URL",
        cluster.getWorkerUrls().stream().map(URI::toString).collect(Collectors.joining(",")));
    environment.put("LEASEHOLD_TOKEN_FILE", cluster.getAdminTokenFile().toString());
    environment.put(
        "FIRST_WORKER_PID", Long.toString(cluster.findProcess("worker-1").orElseThrow().pid()));
    Process process = builder.start();
    if (!process.waitFor(2, TimeUnit.MINUTES)) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
    assertThat(process.waitFor()).as(Files.readString(outputFile)).isZero();
  }
}
