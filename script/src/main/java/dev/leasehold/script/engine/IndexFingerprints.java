package dev.leasehold.script.engine;

import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import dev.leasehold.protocol.JsonText;
import dev.leasehold.protocol.release.IndexManifest;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.script.compiler.runtime.OuterVariable;
import dev.leasehold.script.graal.ModuleValues;
import dev.leasehold.script.graal.Realm;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Computes the IDs of an index from the text of its function, and from all module-level values and
 * functions that this text may name. A deployment that changes none of them keeps the stored keys.
 * If one of them has content that cannot be described, every change of the release changes the IDs.
 */
final class IndexFingerprints {
  /** Skips property names. Any other word may be a variable; a wrong guess costs only a rebuild. */
  private static final Pattern IDENTIFIER =
      Pattern.compile(
          "(?<!\\p{javaJavaIdentifierPart})(?<![^.]\\.)\\p{javaJavaIdentifierStart}\\p{javaJavaIdentifierPart}*");

  /**
   * Text that reaches variables without their plain names: an escape, an evaluation, or a method's
   * home.
   */
  private static final Pattern HIDDEN_REFERENCE =
      Pattern.compile("\\\\u00[3-7]|\\b(?:eval|Function|super|arguments|import)\\b");

  private final Realm realm;
  private final Release release;

  IndexFingerprints(Realm realm, Release release) {
    this.realm = realm;
    this.release = release;
  }

  /**
   * {@code migration} leads to {@code stateVersion}, which a release after a rollback can redefine.
   */
  IndexManifest describeIndex(
      String type, String name, Object function, int stateVersion, @Nullable Object migration) {
    long functionId = computeHash(type + "." + name + new Description(function));
    String migrationText = migration == null ? "" : ModuleValues.describeContent(migration);
    return new IndexManifest(
        name, computeHash(functionId + "@" + stateVersion + migrationText), functionId);
  }

  private static long computeHash(String text) {
    UUID hash = UUID.nameUUIDFromBytes(JsonText.encodeJson(text));
    return hash.getMostSignificantBits() ^ hash.getLeastSignificantBits();
  }

  private final class Description {
    private final StringBuilder text = new StringBuilder();
    private final IdentityHashMap<Object, Integer> numbers = new IdentityHashMap<>();
    private final ArrayDeque<JSObject> queue = new ArrayDeque<>();
    private boolean isExact = true;

    Description(Object function) {
      addValue(function);
      for (JSObject next = queue.poll(); next != null; next = queue.poll()) {
        addObject(next);
      }
      if (!isExact) {
        addText(new TreeMap<>(release.sources()) + "@" + release.manifest().loadTimeMillis());
      }
    }

    private void addText(String part) {
      text.append(part.length()).append(':').append(part);
    }

    private void addValue(Object value) {
      if (!(value instanceof JSObject object)) {
        addText(ModuleValues.describeContent(value));
        return;
      }
      if (numbers.putIfAbsent(object, numbers.size()) == null) {
        queue.add(object);
      }
      addText("#" + numbers.get(object));
    }

    private void addObject(JSObject object) {
      String content = ModuleValues.describeContent(object);
      addText(content);
      if (ModuleValues.isBuiltIn(realm, object)) {
        return;
      }
      isExact &= ModuleValues.isDescribable(realm, object);
      ModuleValues.listMembers(object).forEach(this::addValue);
      if (object instanceof JSFunctionObject function
          && !(object instanceof JSFunctionObject.Bound)) {
        isExact &= !HIDDEN_REFERENCE.matcher(content).find();
        IDENTIFIER
            .matcher(content)
            .results()
            .map(MatchResult::group)
            .distinct()
            .forEach(name -> addVariable(function, name));
      }
    }

    private void addVariable(JSFunctionObject function, String name) {
      Object binding =
          OuterVariable.resolve(
              realm, function, name, /* isOptional= */ true, /* mayBeAssigned= */ false);
      if (!(binding instanceof OuterVariable)) {
        addValue(binding);
      }
    }

    @Override
    public String toString() {
      return text.toString();
    }
  }
}
