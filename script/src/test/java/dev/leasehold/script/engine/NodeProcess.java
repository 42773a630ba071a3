package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.BufferedWriter;
import java.io.IOException;
import java.util.Base64;

/** A Node.js script that answers each line of base64 with one line. */
final class NodeProcess implements AutoCloseable {
  private final Process process;

  NodeProcess(String script) throws IOException {
    process =
        new ProcessBuilder("node", "--input-type=commonjs", "--eval", "'use strict';" + script)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
  }

  String runProgram(String program) throws IOException {
    BufferedWriter requests = process.outputWriter(UTF_8);
    requests.write(Base64.getEncoder().encodeToString(program.getBytes(UTF_8)) + "\n");
    requests.flush();
    return requireNonNull(process.inputReader(UTF_8).readLine(), "Node.js has ended");
  }

  @Override
  public void close() {
    process.destroy();
  }
}
