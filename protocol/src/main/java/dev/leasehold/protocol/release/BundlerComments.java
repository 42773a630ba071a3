package dev.leasehold.protocol.release;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads the comments that the bundler appends to a module's source. */
public final class BundlerComments {
  /** A regular expression group that matches one percent-encoded field. */
  public static final String ENCODED_TEXT = "((?:[^%:]|%\\p{XDigit}{2})*+)";

  /** Precedes {@code specifier:path} for each import that the bundler has resolved. */
  private static final String IMPORTS_COMMENT = "\n//# leaseholdImports=";

  private static final Pattern RESOLVED_IMPORT = Pattern.compile(ENCODED_TEXT + ":" + ENCODED_TEXT);

  private static final HexFormat ESCAPE_FORMAT = HexFormat.of().withPrefix("%");
  private static final Pattern ESCAPES = Pattern.compile("(?:%\\p{XDigit}{2})++");

  private BundlerComments() {}

  /** Reverses JavaScript's {@code encodeURIComponent}. */
  public static String decodeText(String encodedText) {
    return ESCAPES
        .matcher(encodedText)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(new String(ESCAPE_FORMAT.parseHex(match.group()), UTF_8)));
  }

  /**
   * Lists the paths that {@code specifier} can mean in {@code source}, the text of the module
   * {@code referrer}.
   */
  public static List<String> listImportCandidates(
      String source, String referrer, String specifier) {
    for (String resolvedImport : readComment(source, IMPORTS_COMMENT)) {
      Matcher fields = RESOLVED_IMPORT.matcher(resolvedImport);
      if (fields.matches() && decodeText(fields.group(1)).equals(specifier)) {
        return List.of(decodeText(fields.group(2)));
      }
    }
    return ModulePaths.listCandidates(referrer, specifier);
  }

  /** Returns the words that follow the last {@code prefix} in its line. */
  public static List<String> readComment(String source, String prefix) {
    int start = source.lastIndexOf(prefix);
    return start < 0
        ? List.of()
        : source
            .substring(start + prefix.length())
            .lines()
            .limit(1)
            .flatMap(line -> Stream.of(line.split(" ")))
            .filter(word -> !word.isEmpty())
            .toList();
  }
}
