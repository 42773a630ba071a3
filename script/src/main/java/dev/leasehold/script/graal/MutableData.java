package dev.leasehold.script.graal;

import com.oracle.truffle.api.frame.MaterializedFrame;
import com.oracle.truffle.js.runtime.objects.JSNonProxyObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the shared values that belong to the modules under {@code mutableModules}: their scopes and
 * functions, the instances of their classes wherever those are held, and what these refer to. The
 * built-ins, and the scopes and functions of other modules, stay constant.
 */
final class MutableData {
  private final Realm realm;
  private final Set<Object> constants;
  private final Set<Object> values = References.createIdentitySet();

  /** No script may have run yet. */
  MutableData(Realm realm, Map<String, MaterializedFrame> builtInScopes) {
    this.realm = realm;
    constants = findAllValues(builtInScopes);
  }

  Set<Object> findValues(Map<String, MaterializedFrame> scopesByPath) {
    Set<Object> allValues = findAllValues(scopesByPath);
    List<Object> roots = new ArrayList<>();
    scopesByPath.forEach(
        (path, scope) -> (realm.sources.isMutable(path) ? roots : constants).add(scope));
    for (Object value : allValues) {
      String path = References.findDefiningPath(value);
      if (path != null) {
        (realm.sources.isMutable(path) ? roots : constants).add(value);
      }
    }
    for (List<Object> added = roots;
        !added.isEmpty();
        added = allValues.stream().filter(this::isNewInstance).toList()) {
      added.forEach(
          root -> References.addReachable(root, value -> !constants.contains(value), values));
    }
    return values;
  }

  private boolean isNewInstance(Object value) {
    return value instanceof JSNonProxyObject object
        && values.contains(object.getPrototypeOf())
        && !values.contains(value)
        && !constants.contains(value);
  }

  private Set<Object> findAllValues(Map<String, MaterializedFrame> scopes) {
    Set<Object> found = References.createIdentitySet();
    References.addReachable(realm.jsRealm.getGlobalObject(), _ -> true, found);
    scopes.values().forEach(scope -> References.addReachable(scope, _ -> true, found));
    return found;
  }
}
