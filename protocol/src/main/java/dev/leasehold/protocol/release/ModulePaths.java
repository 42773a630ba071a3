package dev.leasehold.protocol.release;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** The names of a release's files, and the files that an import can mean. */
public final class ModulePaths {
  public static final String SCRIPT_DIRECTORY = "scripts/";

  /**
   * Has the bundled npm packages. In a release of version 0.2.0, which records no resolved imports,
   * a package is {@code packages/<specifier>.js}.
   */
  public static final String PACKAGE_DIRECTORY = "packages/";

  public static final String SETTINGS_FILE = "leasehold.json";

  /** A module keeps the name of its TypeScript file, although the release has only JavaScript. */
  public static final String EXTENSION_REGEX = "\\.m?[jt]s";

  private static final Pattern MODULE_PATH =
      Pattern.compile(".*(?<!\\.d(?=\\.m?ts))" + EXTENSION_REGEX);

  private ModulePaths() {}

  /**
   * Returns whether {@code path} names JavaScript or TypeScript code, and not only type
   * declarations.
   */
  public static boolean isModule(String path) {
    return MODULE_PATH.matcher(path).matches();
  }

  /**
   * Lists the paths that {@code specifier} can mean in the module {@code referrer}. The first that
   * exists applies.
   */
  public static List<String> listCandidates(String referrer, String specifier) {
    if (!specifier.startsWith(".")) {
      return List.of(PACKAGE_DIRECTORY + specifier + ".js");
    }
    List<String> segments = new ArrayList<>();
    for (String segment : (referrer + "/../" + specifier).split("/", -1)) {
      if (segment.equals("..")) {
        if (segments.isEmpty()) {
          return List.of();
        }
        segments.removeLast();
      } else if (!segment.equals(".")) {
        segments.add(segment);
      }
    }
    String path = String.join("/", segments);
    return List.of(
        path,
        path.replaceFirst("\\.(m?)js$", ".$1ts"),
        path + ".ts",
        path + ".js",
        path + "/index.ts",
        path + "/index.js");
  }
}
