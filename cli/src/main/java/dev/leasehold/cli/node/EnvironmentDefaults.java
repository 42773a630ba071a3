package dev.leasehold.cli.node;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Takes the default of an option such as {@code --data-dir} from {@code LEASEHOLD_DATA_DIR}. */
final class EnvironmentDefaults implements IDefaultValueProvider {
  static final String HELP =
      "%nEach option can also be set in the environment: --credentials-dir as LEASEHOLD_CREDENTIALS_DIR.%nSIGTERM drains the node before it exits.";

  @Override
  public @Nullable String defaultValue(ArgSpec argument) {
    if (argument instanceof OptionSpec option
        && !option.usageHelp()
        && !option.versionHelp()
        && !option.longestName().equals(StoreCommand.BOOTSTRAP_OPTION)) {
      String value =
          System.getenv(
              "LEASEHOLD_"
                  + option.longestName().substring(2).replace('-', '_').toUpperCase(Locale.ROOT));
      // For each service NAME, Kubernetes sets NAME_PORT=tcp://HOST:PORT in every container.
      return value != null && value.startsWith("tcp://") ? null : value;
    }
    return null;
  }
}
