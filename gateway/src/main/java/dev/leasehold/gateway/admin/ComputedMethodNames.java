package dev.leasehold.gateway.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A textual search for uses of {@code call}, {@code send} and {@code setTimer} whose {@code method}
 * argument is not a string literal, or cannot be found because the function may have another name.
 * The same applies to the {@code method} of an exchange's {@code calls}.
 */
final class ComputedMethodNames {
  private static final Pattern INVOCATION =
      Pattern.compile(
          "(?<builtIn>\\.prototype\\.\\w+\\.)?(?<![\\w$])(?<name>call|send|setTimer)(?:[\"'`]]|\\?\\.)?\\(");

  /** A read of one of the functions without a call: by name, by a computed key or by a pattern. */
  private static final Pattern REFERENCE =
      Pattern.compile(
          String.join(
                  "|",
                  "(?:(?<!\\.\\.)\\.NAME|\\[[\"'`]NAME[\"'`]])(?![\\w$]|(?:\\?\\.)?\\(|\\s*=(?!=))",
                  "\\bctx(?:\\?\\.)?\\[(?![\"'`]\\w+[\"'`]])[^\\]]*+]",
                  "(?<=[{,])\\s*+NAME\\s*+(?=[:,}])[^{}()]*+}(?=\\s*+=(?![=>])|[^()]{0,200}\\)\\s*+(?:=>|\\{))")
              .replace("NAME", "(?:call|send|setTimer)"));

  /** A string, a comment, a bracket or a comma. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "([\"'`])(?:\\\\.|(?!\\1).)*+\\1|//[^\\n]*|/\\*.*?\\*/|[(\\[{}\\]),]", Pattern.DOTALL);

  private static final Pattern LITERAL_NAME = Pattern.compile("\\s*([\"'`])[^\"'`{]*\\1\\s*");

  /** What follows the parameters in the definition of a method that has one of the three names. */
  private static final Pattern FUNCTION_BODY = Pattern.compile(" *\\{");

  private static final Pattern CALLS_KEY =
      Pattern.compile("(?<=[{,])\\s*+calls\\s*+(?:[,}]|:(?!\\s*+\\d))");
  private static final Pattern METHOD_KEY =
      Pattern.compile("(?<=[{,])\\s*+method\\s*+(?::(?<value>[^,}]*+)|(?=[,}]))");

  private ComputedMethodNames() {}

  /** Returns the text of the first such use in {@code source}, up to its method argument. */
  static Optional<String> findInvocation(String source) {
    return INVOCATION
        .matcher(source)
        .results()
        .filter(invocation -> invocation.group("builtIn") == null)
        .flatMap(invocation -> describeIfComputed(source, invocation).stream())
        .findFirst()
        .or(() -> REFERENCE.matcher(source).results().map(use -> use.group().strip()).findFirst())
        .or(() -> findComputedLeg(source));
  }

  /** A plan that has {@code calls} and no {@code method} takes its legs from elsewhere. */
  private static Optional<String> findComputedLeg(String source) {
    if (!source.contains("exchange") || !CALLS_KEY.matcher(source).find()) {
      return Optional.empty();
    }
    List<MatchResult> keys = METHOD_KEY.matcher(source).results().toList();
    boolean isComputed =
        keys.isEmpty()
            || keys.stream()
                .map(key -> key.group("value"))
                .anyMatch(value -> value == null || !LITERAL_NAME.matcher(value).matches());
    return isComputed ? Optional.of("an exchange's calls") : Optional.empty();
  }

  private static Optional<String> describeIfComputed(String source, MatchResult invocation) {
    String name = invocation.group("name");
    int methodIndex = name.equals("setTimer") ? 2 : 1;
    List<String> arguments =
        splitArguments(source, invocation.end()).stream().limit(methodIndex + 1).toList();
    boolean isComputed =
        arguments.stream().anyMatch(argument -> argument.strip().startsWith("..."))
            || (arguments.size() > methodIndex
                && !LITERAL_NAME.matcher(arguments.getLast()).matches());
    return isComputed
        ? Optional.of(name + "(" + String.join(",", arguments).replaceAll("\\s+", " ") + ")")
        : Optional.empty();
  }

  /** Returns the arguments from {@code startIndex} on, or none if they are parameters. */
  private static List<String> splitArguments(String source, int startIndex) {
    List<String> arguments = new ArrayList<>();
    Matcher token = TOKEN.matcher(source).region(startIndex, source.length());
    int argumentStart = startIndex;
    int depth = 1;
    while (depth > 0 && token.find()) {
      char character = source.charAt(token.start());
      if ("([{".indexOf(character) >= 0) {
        depth++;
      } else if (")]}".indexOf(character) >= 0) {
        depth--;
      }
      if (depth == 0 || (depth == 1 && character == ',')) {
        arguments.add(source.substring(argumentStart, token.start()));
        argumentStart = token.end();
      }
    }
    boolean isDefinition =
        depth == 0
            && FUNCTION_BODY.matcher(source).region(argumentStart, source.length()).lookingAt();
    return isDefinition ? List.of() : arguments;
  }
}
