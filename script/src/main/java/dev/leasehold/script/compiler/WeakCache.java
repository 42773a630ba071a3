package dev.leasehold.script.compiler;

import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Function;

/**
 * A thread-safe cache that keeps an entry while its value is in use. Each value must refer to its
 * key.
 */
final class WeakCache<K, V> {
  private final Map<K, WeakReference<V>> entries = new WeakHashMap<>();

  synchronized V getOrCreate(K key, Function<K, V> factory) {
    WeakReference<V> reference = entries.get(key);
    V value = reference == null ? null : reference.get();
    if (value == null) {
      value = factory.apply(key);
      entries.remove(key); // An equal key would stay in the map, and no value refers to it.
      entries.put(key, new WeakReference<>(value));
    }
    return value;
  }
}
