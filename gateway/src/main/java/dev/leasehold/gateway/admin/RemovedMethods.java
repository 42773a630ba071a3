package dev.leasehold.gateway.admin;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.release.BundlerComments;
import dev.leasehold.protocol.release.ModulePaths;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.release.TypeManifest;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The methods and queries that a release removes, and the search for code that names them. */
record RemovedMethods(List<Method> methods) {
  private static final Pattern IMPORT =
      Pattern.compile("\\b(?:from|import)\\s*[\"']([^\"'\\n]+)[\"']");

  record Method(String typeName, String name) {
    @Override
    public String toString() {
      return typeName + "." + name;
    }

    private boolean isQuotedIn(String source) {
      return Stream.of("\"", "'", "`").anyMatch(quote -> source.contains(quote + name + quote));
    }
  }

  static RemovedMethods compareTypes(List<TypeManifest> currentTypes, ReleaseManifest next) {
    return new RemovedMethods(
        currentTypes.stream()
            .flatMap(
                current -> {
                  TypeManifest type = next.findType(current.name());
                  List<String> keptNames = type == null ? List.of() : streamNames(type).toList();
                  return streamNames(current)
                      .filter(name -> !keptNames.contains(name))
                      .map(name -> new Method(current.name(), name));
                })
            .distinct()
            .toList());
  }

  /**
   * Describes how the script of {@code typeName}, or a module of {@code sources} that it imports
   * directly or indirectly, can use one of the methods: by a string literal, or by a computed name.
   * That includes npm packages, which may be given {@code ctx}. The result continues "code that".
   */
  Optional<String> findPossibleUse(Map<String, String> sources, String typeName) {
    Collection<String> modules = collectModules(sources, typeName);
    return Stream.concat(
            methods.stream()
                .filter(method -> modules.stream().anyMatch(method::isQuotedIn))
                .map(method -> "names the removed method " + method),
            modules.stream()
                .flatMap(module -> ComputedMethodNames.findInvocation(module).stream())
                .map(
                    invocation ->
                        "computes a method name in %s, which can be the removed method %s"
                            .formatted(invocation, methods.getFirst())))
        .findFirst();
  }

  private static Collection<String> collectModules(Map<String, String> sources, String typeName) {
    Map<String, String> modules = new HashMap<>();
    Queue<String> paths = new ArrayDeque<>();
    String scriptRegex =
        Pattern.quote(ModulePaths.SCRIPT_DIRECTORY + typeName) + ModulePaths.EXTENSION_REGEX;
    sources.keySet().stream().filter(path -> path.matches(scriptRegex)).forEach(paths::add);
    while (!paths.isEmpty()) {
      String path = paths.remove();
      String source = requireNonNull(sources.get(path));
      if (modules.put(path, source) == null) {
        IMPORT
            .matcher(source)
            .results()
            .flatMap(
                match ->
                    BundlerComments.listImportCandidates(source, path, match.group(1)).stream()
                        .filter(sources::containsKey)
                        .limit(1))
            .forEach(paths::add);
      }
    }
    return modules.values();
  }

  private static Stream<String> streamNames(TypeManifest type) {
    return Stream.concat(type.methods().stream(), type.queries().stream());
  }
}
