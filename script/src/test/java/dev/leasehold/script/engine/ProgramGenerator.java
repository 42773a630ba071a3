package dev.leasehold.script.engine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Expands a grammar such as {@code fuzz-grammar.txt} to the body of an async method. {@code
 * <symbol!>} excludes {@code await}.
 */
final class ProgramGenerator {
  private static final int MAX_DEPTH = 4;
  private static final int STATEMENT_COUNT = 9;
  private static final Pattern SYMBOL = Pattern.compile("(?<!\\?)<(\\w+)(!?)>");
  private static final Map<String, Map<String, List<String>>> GRAMMARS = new ConcurrentHashMap<>();

  private final Map<String, List<String>> grammar;
  private final SplittableRandom random;
  private int expansionCount;

  ProgramGenerator(String grammarName, long seed) {
    grammar = GRAMMARS.computeIfAbsent(grammarName, ProgramGenerator::readGrammar);
    random = new SplittableRandom(seed);
  }

  private static Map<String, List<String>> readGrammar(String name) {
    Map<String, List<String>> grammar = new HashMap<>();
    List<String> alternatives = new ArrayList<>();
    for (String line : TestObject.readResource(name).lines().toList()) {
      if (line.startsWith(" ")) {
        alternatives.add(line.strip());
      } else if (line.endsWith(":")) {
        alternatives = new ArrayList<>();
        grammar.put(line.replace(":", ""), alternatives);
      }
    }
    return grammar;
  }

  String generateBody() {
    return """
        const { state } = ctx, seen = new WeakMap(), traces = [], trace = (value) => traces.push(show(value));
        let o0 = asObject(state.a), o1 = { a: 1 }, o2 = {}, a0 = asArray(state.list), a1 = [3, 1, 2], a2 = [o2];
        let n0 = 0, n1 = 1, n2 = 7, v0, v1 = state.b, v2 = "text";
        """
        + generateStatements(STATEMENT_COUNT)
        + "repairState(ctx); trace([state, o0, o1, o2, a0, a1, a2, n0, n1, n2, v0, v1, v2]); return traces.join(' ');\n";
  }

  String generateStatements(int count) {
    return expandSymbols("<statement>\n".repeat(count), 0, true);
  }

  private String expandSymbols(String template, int depth, boolean mayAwait) {
    return SYMBOL
        .matcher(template.replace("<@>", Integer.toString(expansionCount++)))
        .replaceAll(
            symbol -> {
              boolean allowsAwait = mayAwait && symbol.group(2).isEmpty();
              return Matcher.quoteReplacement(
                  expandSymbols(
                      chooseAlternative(grammar.get(symbol.group(1)), depth, allowsAwait),
                      depth + 1,
                      allowsAwait));
            });
  }

  private String chooseAlternative(List<String> alternatives, int depth, boolean mayAwait) {
    String choice = alternatives.get(random.nextInt(alternatives.size()));
    boolean isAllowed =
        (mayAwait || !choice.contains("await"))
            && (depth < MAX_DEPTH || !SYMBOL.matcher(choice).find());
    return isAllowed ? choice : alternatives.getFirst();
  }
}
