package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import dev.leasehold.script.compiler.runtime.OuterVariable;
import dev.leasehold.script.graal.ModuleValues;
import dev.leasehold.script.graal.Realm;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Computes the ID of an index from the text of its function, and from all module-level values and
 * functions that this text may name. A deployment that changes none of them keeps the stored keys.
 */
final class IndexFingerprint {
  /** Skips property names. Any other word may be a variable; a wrong guess costs only a rebuild. */
  private static final Pattern IDENTIFIER =
      Pattern.compile(
          "(?<!\\p{javaJavaIdentifierPart})(?<![^.]\\.)\\p{javaJavaIdentifierStart}\\p{javaJavaIdentifierPart}*");

  private final Realm realm;
  private final StringBuilder description = new StringBuilder();
  private final IdentityHashMap<Object, Integer> numbers = new IdentityHashMap<>();
  private final ArrayDeque<JSObject> queue = new ArrayDeque<>();

  private IndexFingerprint(Realm realm) {
    this.realm = realm;
  }

  /**
   * @param label names the type, the index and the {@code stateVersion}
   * @param migration the function that leads to that version, which a rollback can redefine
   */
  static long computeId(Realm realm, String label, Object function, @Nullable Object migration) {
    IndexFingerprint fingerprint = new IndexFingerprint(realm);
    fingerprint.addText(label);
    fingerprint.addText(migration == null ? "" : ModuleValues.describeContent(migration));
    fingerprint.addValue(function);
    for (JSObject next = fingerprint.queue.poll(); next != null; next = fingerprint.queue.poll()) {
      fingerprint.addObject(next);
    }
    UUID hash = UUID.nameUUIDFromBytes(fingerprint.description.toString().getBytes(UTF_8));
    return hash.getMostSignificantBits() ^ hash.getLeastSignificantBits();
  }

  private void addText(String text) {
    description.append(text.length()).append(':').append(text);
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
    ModuleValues.listMembers(object).forEach(this::addValue);
    if (object instanceof JSFunctionObject function
        && !(object instanceof JSFunctionObject.Bound)) {
      for (String name :
          IDENTIFIER.matcher(content).results().map(MatchResult::group).distinct().toList()) {
        Object binding =
            OuterVariable.resolve(
                realm, function, name, /* isOptional= */ true, /* mayBeAssigned= */ false);
        if (!(binding instanceof OuterVariable)) {
          addValue(binding);
        }
      }
    }
  }
}
