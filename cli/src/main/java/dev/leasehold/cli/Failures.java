package dev.leasehold.cli;

import dev.leasehold.admin.client.AdminException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * Turns exceptions into messages on standard error. {@link IOException}, {@link
 * IllegalArgumentException}, {@link IllegalStateException} and this project's own exceptions are
 * operating errors and print one message. Any other is a defect and prints its stack trace, as all
 * do when {@code LEASEHOLD_DEBUG} is set.
 */
final class Failures {
  private Failures() {}

  static int reportUsageError(ParameterException exception, String[] unusedArguments) {
    CommandLine command = exception.getCommandLine();
    PrintWriter error = command.getErr();
    // Picocli's messages about option groups have a prefix of their own.
    error.println("error: " + String.valueOf(exception.getMessage()).replaceFirst("^Error: ", ""));
    UnmatchedArgumentException.printSuggestions(exception, error);
    error.println("Run '" + command.getCommandSpec().qualifiedName() + " --help' for usage.");
    return ExitCode.USAGE;
  }

  static int reportFailure(Exception exception, CommandLine command, ParseResult unusedResult) {
    Throwable cause = unwrap(exception);
    if (cause instanceof AdminException response
        && command.getParseResult().hasMatchedOption("--json")) {
      command.getOut().println(TerminalText.escapeLines(response.getProblem().toString()));
    }
    if (!isOperatingError(cause) || System.getenv("LEASEHOLD_DEBUG") != null) {
      cause.printStackTrace(command.getErr());
    }
    command.getErr().println("error: " + TerminalText.escapeLines(describe(cause)));
    return ExitCode.SOFTWARE;
  }

  private static Throwable unwrap(Throwable failure) {
    Throwable cause = failure.getCause();
    boolean isWrapper =
        failure instanceof CompletionException
            || failure instanceof ExecutionException
            || failure instanceof UncheckedIOException;
    return isWrapper && cause != null ? unwrap(cause) : failure;
  }

  private static boolean isOperatingError(Throwable failure) {
    return failure instanceof IOException
        || failure instanceof IllegalArgumentException
        || failure instanceof IllegalStateException
        || failure.getClass().getName().startsWith("dev.leasehold.");
  }

  private static String describe(Throwable failure) {
    String message = failure.getMessage();
    return switch (failure) {
      case NoSuchFileException e -> e.getFile() + " does not exist";
      case AccessDeniedException e -> "permission denied for " + e.getFile();
      case FileAlreadyExistsException e -> e.getFile() + " already exists";
      default -> message == null ? failure.toString() : message;
    };
  }
}
