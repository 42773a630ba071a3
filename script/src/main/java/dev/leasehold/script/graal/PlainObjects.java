package dev.leasehold.script.graal;

import com.oracle.truffle.api.object.Location;
import com.oracle.truffle.api.object.Property;
import com.oracle.truffle.api.object.Shape;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.builtins.JSOrdinary;
import com.oracle.truffle.js.runtime.objects.JSAttributes;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSShape;
import dev.leasehold.script.state.JsonWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Caches for reading and building plain objects, where GraalJS's generic operations look up every
 * property in a hash table. Only keys that occur in the scripts' text are cached, so data cannot
 * fill the caches.
 */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
public final class PlainObjects {
  private static final int MAX_CACHE_SIZE = 4096;
  private static final Pattern IDENTIFIER = Pattern.compile("[A-Za-z_$][\\w$]*");

  private final Realm realm;
  private final Set<String> sourceIdentifiers =
      new HashSet<>(
          List.of(
              "exchangeId",
              "initiator",
              "moves",
              "transfers",
              "moveCount",
              "item",
              "from",
              "to",
              "currency",
              "amount",
              "data"));
  private final IdentityHashMap<Shape, Field[]> fieldsByShape = new IdentityHashMap<>();
  final IdentityHashMap<Shape, ObjectLayout> layoutsByShape = new IdentityHashMap<>();
  final ObjectLayout emptyLayout;

  /** Does not count the layouts of object literals, which the scripts' size bounds. */
  private int layoutCount;

  /**
   * A property of all objects with one shape.
   *
   * @param jsonKey includes the colon
   * @param index the result of {@link #findValueIndex}
   */
  record Field(String name, byte[] jsonKey, int index, Location location) {
    Object getValue(JSObject object) {
      return index >= 0 ? ObjectLayout.getValue(object, index) : readLocation(object, location);
    }
  }

  PlainObjects(Realm realm, Collection<String> sources) {
    this.realm = realm;
    emptyLayout = new ObjectLayout(realm, List.of());
    for (String source : sources) {
      IDENTIFIER.matcher(source).results().forEach(match -> sourceIdentifiers.add(match.group()));
    }
  }

  /** Reads a property of the object's current shape. */
  @SuppressWarnings("deprecation") // The replacement checks the shape and the key again.
  public static Object readLocation(JSObject object, Location location) {
    return location.get(object, true);
  }

  /**
   * Returns the index for {@link ObjectLayout#getValue}, or -1 if {@code shape} is not that of a
   * layout with {@code key}.
   */
  public int findValueIndex(Shape shape, String key) {
    ObjectLayout layout = layoutsByShape.get(shape);
    return layout == null ? -1 : layout.keys.indexOf(key);
  }

  /** Returns the layout of an object literal, whose {@code keys} must be distinct. */
  public ObjectLayout getLayout(List<String> keys) {
    ObjectLayout layout = emptyLayout;
    for (String key : keys) {
      layout = getSuccessor(layout, key);
    }
    layout.createTemplate();
    return layout;
  }

  boolean isInSources(String key) {
    return sourceIdentifiers.contains(key);
  }

  /**
   * Returns null if {@code layout} already has {@code key}, or if the longer layout may not be
   * cached.
   */
  @Nullable ObjectLayout findSuccessor(ObjectLayout layout, String key) {
    ObjectLayout successor = layout.successors.get(key);
    if (successor == null
        && layoutCount < MAX_CACHE_SIZE
        && layout.keys.size() < ObjectLayout.MAX_KEY_COUNT
        && isInSources(key)
        && !layout.keys.contains(key)) {
      successor = getSuccessor(layout, key);
      layoutCount++;
    }
    layout.lastSuccessor = successor;
    return successor;
  }

  private ObjectLayout getSuccessor(ObjectLayout layout, String key) {
    return layout.successors.computeIfAbsent(
        key,
        _ -> new ObjectLayout(realm, Stream.concat(layout.keys.stream(), Stream.of(key)).toList()));
  }

  /**
   * Returns the properties of an ordinary object literal, or null if the caller must use the
   * generic operations.
   */
  Field @Nullable [] findFields(JSObject object) {
    Shape shape = object.getShape();
    Field[] fields = fieldsByShape.get(shape);
    if (fields != null
        || !JSOrdinary.isJSOrdinaryObject(object)
        || object.getPrototypeOf() != realm.jsRealm.getObjectPrototype()
        || !JSShape.isPrototypeInShape(shape)
        || fieldsByShape.size() >= MAX_CACHE_SIZE) {
      return fields;
    }
    List<Field> found = new ArrayList<>();
    for (Property property : shape.getPropertyList()) {
      if (property.getFlags() != JSAttributes.getDefault()
          || !(property.getKey() instanceof TruffleString key)
          || key.equals(Strings.TO_JSON)
          || !isInSources(Strings.toJavaString(key))) {
        return null;
      }
      String name = Strings.toJavaString(key);
      found.add(
          new Field(
              name,
              JsonWriter.encodeKey(name),
              findValueIndex(shape, name),
              property.getLocation()));
    }
    fields = found.toArray(Field[]::new);
    fieldsByShape.put(shape, fields);
    return fields;
  }
}
