package dev.leasehold.testkit.scripttest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.cli.ExtensionCommand;
import dev.leasehold.script.ScriptEngine;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Answers each JSON line on standard input, a step of a {@link WorldSession}, with one on standard
 * output.
 */
@Command(
    name = "test-host",
    hidden = true,
    description = "Run the worlds of @leasehold/client/testing, which starts this command.")
public final class TestHostCommand implements ExtensionCommand {
  private static final int PROTOCOL_VERSION = 1;

  private record StepInput(long worldId, List<WorldSession.NumberedRequest> requests) {}

  @Option(
      names = "--protocol-version",
      required = true,
      description = "The version that the package uses.")
  private int protocolVersion;

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (protocolVersion != PROTOCOL_VERSION) {
      throw new IllegalArgumentException(
          "--protocol-version (%d) must be %d; install the @leasehold/client of this version"
              .formatted(protocolVersion, PROTOCOL_VERSION));
    }
    FutureTask<Integer> task = new FutureTask<>(TestHostCommand::serveSteps);
    Thread.ofPlatform().name("test-host").stackSize(ScriptEngine.THREAD_STACK_BYTES).start(task);
    return task.get();
  }

  private static int serveSteps() throws IOException {
    ObjectMapper json =
        new ObjectMapper().setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL);
    json.getFactory()
        .setStreamReadConstraints(
            StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build());
    ReleaseLibrary library = new ReleaseLibrary();
    Map<Long, WorldSession> sessions = new HashMap<>();
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      StepInput step = json.readValue(line, StepInput.class);
      WorldSession session =
          sessions.computeIfAbsent(step.worldId(), _ -> new WorldSession(library));
      System.out.write(json.writeValueAsBytes(session.runStep(step.requests())));
      System.out.println();
      if (!session.hasWorld()) {
        sessions.remove(step.worldId());
      }
    }
    return 0;
  }
}
