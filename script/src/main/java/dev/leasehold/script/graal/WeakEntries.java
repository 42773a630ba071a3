package dev.leasehold.script.graal;

import com.oracle.truffle.js.runtime.Symbol;
import com.oracle.truffle.js.runtime.builtins.JSWeakMapObject;
import com.oracle.truffle.js.runtime.builtins.JSWeakSetObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the entries of each {@code WeakMap} and {@code WeakSet} whose key or collection belongs to
 * a handler. Neither can be iterated, so each reachable key is looked up in each collection.
 */
final class WeakEntries {
  private final List<Object> sharedKeys = new ArrayList<>();
  private final List<Map<Object, Object>> sharedCollections = new ArrayList<>();

  void addSharedValue(Object value) {
    Map<Object, Object> collection = findCollection(value);
    if (collection != null) {
      sharedCollections.add(collection);
    }
    if (value instanceof JSObject) {
      sharedKeys.add(value);
    }
  }

  /** One traversal of a handler's values. */
  final class Search {
    private final List<Object> keys = new ArrayList<>();
    private final List<Map<Object, Object>> collections = new ArrayList<>(sharedCollections);

    /** Adds to {@code entries} those that {@code value} makes reachable. */
    void addEntries(Object value, List<@Nullable Object> entries) {
      Map<Object, Object> collection = findCollection(value);
      if (collection != null) {
        collections.add(collection);
        sharedKeys.forEach(key -> addEntry(key, collection.get(key), entries));
        for (int index = 0; index < keys.size(); index++) {
          addEntry(index, collection.get(keys.get(index)), entries);
        }
      }
      if (value instanceof JSObject || value instanceof Symbol) {
        keys.add(value);
        collections.forEach(known -> addEntry(value, known.get(value), entries));
      }
    }
  }

  private static void addEntry(Object key, @Nullable Object value, List<@Nullable Object> entries) {
    if (value != null) {
      Collections.addAll(entries, key, value);
    }
  }

  private static @Nullable Map<Object, Object> findCollection(Object value) {
    return switch (value) {
      case JSWeakMapObject map -> map.getWeakHashMap();
      case JSWeakSetObject set -> set.getWeakHashMap();
      default -> null;
    };
  }
}
