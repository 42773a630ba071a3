package dev.leasehold.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --json} option and the command's standard output. Include it with {@code @Mixin}. */
public final class OutputOptions {
  @Spec(Spec.Target.MIXEE)
  private @Nullable CommandSpec command;

  @Option(names = "--json", description = "Print JSON instead of text.")
  private boolean json;

  public boolean isJson() {
    return json;
  }

  public PrintWriter getWriter() {
    return Objects.requireNonNull(command).commandLine().getOut();
  }

  /** Returns standard error, for progress and warnings. */
  public PrintWriter getErrorWriter() {
    return Objects.requireNonNull(command).commandLine().getErr();
  }

  /**
   * Prints {@code document} on one line if {@code --json} was given, and otherwise {@code text}.
   */
  public void print(JsonNode document, String text) {
    getWriter().println(TerminalText.escapeLines(json ? document.toString() : text));
    getWriter().flush();
  }
}
