package dev.leasehold.cli;

import dev.leasehold.server.StoredScriptCheck;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The option of each command that can open the data of an earlier version. */
public final class UpgradeOptions {
  @Option(
      names = StoredScriptCheck.OPTION_NAME,
      paramLabel = "RELEASES",
      defaultValue = "${env:" + StoredScriptCheck.VARIABLE_NAME + ":-none}",
      converter = CheckConverter.class,
      description =
          "For data of 0.4.0 or earlier: the stored releases that may fail 'validate'. One of none (the default), superseded and all.")
  private StoredScriptCheck check = StoredScriptCheck.NONE;

  /** Ignores case also where {@code dev} fills in a command's options. */
  static final class CheckConverter implements CommandLine.ITypeConverter<StoredScriptCheck> {
    @Override
    public StoredScriptCheck convert(String text) {
      return Stream.of(StoredScriptCheck.values())
          .filter(value -> value.name().equalsIgnoreCase(text))
          .findFirst()
          .orElseThrow(
              () ->
                  new CommandLine.TypeConversionException(
                      "expected none, superseded or all, but got " + text));
    }
  }

  public StoredScriptCheck getCheck() {
    return check;
  }

  /** Returns the argument that passes the option on to a store node. */
  public String formatArgument() {
    return StoredScriptCheck.OPTION_NAME + "=" + check;
  }
}
