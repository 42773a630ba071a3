package dev.leasehold.benchmark.feature.client;

import static dev.leasehold.admin.client.AdminClient.JSON;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * Controls a program of {@code benchmark/clients}, which uses the TypeScript or C# library. Each
 * command and each response is a line of JSON. The program times the command itself, and the rest
 * of the round trip is overhead.
 */
final class ProcessFeatureClient implements FeatureClient {
  private static final Path HOME = Path.of(System.getProperty("leasehold.home", ""));
  private static final Path PROGRAM_DIRECTORY = HOME.resolve("benchmark/clients");
  private static final String JSON_NET = "/usr/lib/cli/Newtonsoft.Json-5.0/Newtonsoft.Json.dll";

  private final Process process;
  private final Writer commands;
  private final BufferedReader responses;
  private long overheadNanos;

  private ProcessFeatureClient(String runtime, Path program, URI url, String token)
      throws IOException {
    var builder =
        new ProcessBuilder(runtime, program.toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder
        .environment()
        .putAll(Map.of("BENCH_URL", url.toString(), "BENCH_TOKEN", token, "BENCH_CALLER", CALLER));
    process = builder.start();
    commands = process.outputWriter(UTF_8);
    responses = process.inputReader(UTF_8);
    stopObserving(); // Fails if the program has not started.
  }

  static FeatureClient startTypeScript(URI url, String token) throws IOException {
    return new ProcessFeatureClient("node", findProgram("driver.js"), url, token);
  }

  static FeatureClient startCsharp(URI url, String token) throws IOException, InterruptedException {
    Path program = HOME.resolve("benchmark/target/Driver.exe");
    int exitCode =
        new ProcessBuilder(
                "mcs",
                "-optimize+",
                "-out:" + program,
                "-reference:" + JSON_NET,
                "-recurse:" + HOME.resolve("clients/csharp/Runtime/*.cs"),
                findProgram("Driver.cs").toString())
            .inheritIO()
            .start()
            .waitFor();
    if (exitCode != 0) {
      throw new IOException("mcs ended with exit code " + exitCode);
    }
    return new ProcessFeatureClient("mono", program, url, token);
  }

  private static Path findProgram(String fileName) throws IOException {
    Path program = PROGRAM_DIRECTORY.resolve(fileName);
    if (!Files.exists(program)) {
      throw new IOException(program + " is missing: this transport needs a checkout");
    }
    return program;
  }

  @Override
  public JsonNode call(Request request) {
    return callAll(List.of(request)).getFirst();
  }

  @Override
  public List<JsonNode> callAll(List<Request> requests) {
    return runCommand(Map.of("op", "callAll", "requests", requests)).valueStream().toList();
  }

  @Override
  public void watch(String objectId, String view, String pointer, long expected) {
    runCommand(
        Map.of(
            "op",
            "watch",
            "object",
            objectId,
            "view",
            view,
            "pointer",
            pointer,
            "expected",
            expected));
  }

  @Override
  public void subscribe(String objectId) {
    runCommand(Map.of("op", "subscribe", "object", objectId));
  }

  @Override
  public void changeAndWait(Request request, String pointer, long expected) {
    runCommand(
        Map.of(
            "op", "changeAndWait", "request", request, "pointer", pointer, "expected", expected));
  }

  @Override
  public JsonNode getObservedValue() {
    return runCommand(Map.of("op", "getObservedValue"));
  }

  @Override
  public void stopObserving() {
    runCommand(Map.of("op", "stopObserving"));
  }

  @Override
  public long getOverheadNanos() {
    return overheadNanos;
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }

  private JsonNode runCommand(Map<String, ?> command) {
    long startNanos = System.nanoTime();
    try {
      commands.write(JSON.writeValueAsString(command) + "\n");
      commands.flush();
      String line = responses.readLine();
      if (line == null) {
        throw new IOException("the client's process has ended");
      }
      JsonNode response = JSON.readTree(line);
      if (response.has("error")) {
        throw new IllegalStateException(response.get("error").asText());
      }
      overheadNanos += System.nanoTime() - startNanos - response.required("nanos").longValue();
      return response.path("result");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
