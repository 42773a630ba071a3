package dev.leasehold.script.js;

import com.oracle.truffle.api.object.DynamicObjectLibrary;
import com.oracle.truffle.api.object.Property;
import com.oracle.truffle.api.object.Shape;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.nodes.access.PropertySetNode;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.builtins.JSOrdinary;
import com.oracle.truffle.js.runtime.objects.JSAttributes;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSObjectUtil;
import com.oracle.truffle.js.runtime.objects.JSShape;
import com.oracle.truffle.js.runtime.objects.Undefined;
import dev.leasehold.script.state.JsonWriter;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Inline caches for reading and building plain objects from Java, where GraalJS's generic
 * operations look up every property in a hash table. Only keys that occur in the scripts' text are
 * cached, so data cannot fill the caches.
 */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
final class PlainObjects {
  private static final int MAX_CACHE_SIZE = 4096;
  private static final Pattern IDENTIFIER = Pattern.compile("[A-Za-z_$][\\w$]*");

  private final Realm realm;
  private final Set<String> sourceIdentifiers =
      new HashSet<>(List.of("exchangeId", "initiator", "moves", "transfers", "moveCount"));
  private final IdentityHashMap<Shape, Field[]> fieldsByShape = new IdentityHashMap<>();
  private int transitionCount;

  /** The start of every sequence of keys. */
  final Transition rootTransition = new Transition("", null);

  /** A property of all objects with one shape. {@code jsonKey} includes the colon. */
  record Field(String name, byte[] jsonKey, Object key, DynamicObjectLibrary library) {
    Object getValue(JSObject object) {
      return library.getOrDefault(object, key, Undefined.instance);
    }
  }

  /** Adds {@code key} to objects that have one particular sequence of keys. */
  static final class Transition {
    private final String key;
    private final @Nullable PropertySetNode setter;
    private final Map<String, Transition> successors = new HashMap<>();
    private @Nullable Transition lastSuccessor;

    Transition(String key, @Nullable PropertySetNode setter) {
      this.key = key;
      this.setter = setter;
    }
  }

  PlainObjects(Realm realm, Collection<String> sources) {
    this.realm = realm;
    for (String source : sources) {
      IDENTIFIER.matcher(source).results().forEach(match -> sourceIdentifiers.add(match.group()));
    }
  }

  boolean isInSources(String key) {
    return sourceIdentifiers.contains(key);
  }

  /**
   * Sets a property of an object under construction. The result is {@code previous} for its next
   * property.
   */
  @Nullable Transition addProperty(
      JSObject object, @Nullable Transition previous, String key, Object value) {
    Transition transition = previous == null ? null : findTransition(previous, key);
    if (transition == null || transition.setter == null) {
      JSObject.set(object, Strings.fromJavaString(key), value);
    } else {
      transition.setter.setValue(object, value);
    }
    return transition;
  }

  private @Nullable Transition findTransition(Transition previous, String key) {
    if (previous.lastSuccessor != null && previous.lastSuccessor.key.equals(key)) {
      return previous.lastSuccessor;
    }
    Transition transition = previous.successors.get(key);
    if (transition == null && transitionCount < MAX_CACHE_SIZE && isInSources(key)) {
      transition =
          new Transition(
              key,
              realm.nodeParent.adoptNode(
                  PropertySetNode.createImpl(
                      Strings.constant(key),
                      false,
                      realm.context,
                      true,
                      true,
                      JSAttributes.getDefault())));
      previous.successors.put(key, transition);
      previous.lastSuccessor = transition;
      transitionCount++;
    }
    return transition;
  }

  /**
   * Returns the properties of an ordinary object literal, or null if the caller must use the
   * generic operations.
   */
  Field @Nullable [] findFields(JSObject object) {
    Field[] fields = fieldsByShape.get(object.getShape());
    if (fields != null
        || !JSOrdinary.isJSOrdinaryObject(object)
        || object.getPrototypeOf() != realm.jsRealm.getObjectPrototype()
        || !JSShape.isPrototypeInShape(object.getShape())
        || fieldsByShape.size() >= MAX_CACHE_SIZE) {
      return fields;
    }
    List<Property> properties = object.getShape().getPropertyList();
    for (Property property : properties) {
      if (property.getFlags() != JSAttributes.getDefault()
          || !(property.getKey() instanceof TruffleString key)
          || key.equals(Strings.TO_JSON)
          || !isInSources(Strings.toJavaString(key))) {
        return null;
      }
    }
    fields =
        properties.stream()
            .map(Property::getKey)
            .map(
                key ->
                    new Field(
                        key.toString(),
                        JsonWriter.encodeKey(key.toString()),
                        key,
                        realm.nodeParent.adoptNode(JSObjectUtil.createDispatched(key))))
            .toArray(Field[]::new);
    fieldsByShape.put(object.getShape(), fields);
    return fields;
  }
}
