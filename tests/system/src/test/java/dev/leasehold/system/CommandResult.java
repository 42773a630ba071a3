package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;

/** The outcome of a command that ran in the test's own process. */
record CommandResult(int exitCode, String output, String error) {
  static CommandResult execute(Object... arguments) {
    StringWriter output = new StringWriter();
    StringWriter error = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(error))
            .execute(Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new));
    return new CommandResult(exitCode, output.toString(), error.toString());
  }

  /** Asserts success and returns standard output. */
  String requireSuccess() {
    assertThat(exitCode).as(error).isZero();
    return output;
  }

  JsonNode requireJson() throws IOException {
    return new ObjectMapper().readTree(requireSuccess());
  }

  /** Asserts a failure without a stack trace, and returns standard error. */
  String requireFailure() {
    assertThat(exitCode).as(output).isNotZero();
    assertThat(error).doesNotContain("\tat ");
    return error;
  }
}
