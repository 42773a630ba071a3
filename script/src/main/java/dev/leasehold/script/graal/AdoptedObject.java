package dev.leasehold.script.graal;

import com.oracle.truffle.api.object.HiddenKey;
import com.oracle.truffle.api.object.Shape;
import com.oracle.truffle.js.runtime.builtins.JSDictionary;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSObjectUtil;
import com.oracle.truffle.js.runtime.objects.JSShape;
import com.oracle.truffle.js.runtime.objects.Null;
import com.oracle.truffle.js.runtime.objects.PropertyDescriptor;
import dev.leasehold.script.state.ObjectNode;
import java.util.Arrays;
import java.util.function.BiFunction;
import org.graalvm.collections.EconomicMap;
import org.graalvm.collections.MapCursor;
import org.jspecify.annotations.Nullable;

/**
 * The view behind a plain object that the handler has stored in the state. The object keeps its
 * identity, and becomes one of GraalJS's hash-table objects, with this view as the table.
 */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
final class AdoptedObject extends NodeView implements EconomicMap<Object, PropertyDescriptor> {
  static final HiddenKey TABLE_KEY =
      (HiddenKey) PrivateFields.findField(JSDictionary.class, "HASHMAP_PROPERTY_NAME").get();

  private Shape expectedShape;

  /**
   * A result of {@link #get}. GraalJS overwrites an existing property by changing the descriptor
   * that it has just looked up, without a callback, so only the latest one can hold a write.
   */
  record Lookup(AdoptedObject owner, Object key, Object value, PropertyDescriptor descriptor) {
    void applyWrite() {
      if (descriptor.getValue() != value || !hasDefaultAttributes(descriptor)) {
        owner.put(key, descriptor);
      }
    }
  }

  AdoptedObject(
      Shape shape, JSDynamicObject prototype, ObjectNode node, ViewTable views, JSObject original) {
    super(shape, prototype, node, views);
    scriptObject = original;
    expectedShape = installTable();
  }

  private Shape installTable() {
    ViewFactory factory = views.factory;
    resetShape(
        ((ObjectNode) node).hasPrototype
            ? factory.adoptedShape
            : factory.adoptedNullPrototypeShape);
    JSObjectUtil.putHiddenProperty(scriptObject, TABLE_KEY, this);
    return scriptObject.getShape();
  }

  @Override
  void refresh() {
    if (isModifiedDirectly()) {
      expectedShape = installTable();
    }
  }

  @Override
  void flush() {
    if (isModifiedDirectly()) {
      throw createIntegrityError();
    }
  }

  private boolean isModifiedDirectly() {
    Shape shape = scriptObject.getShape();
    return shape != expectedShape
        && (!JSShape.isExtensible(shape)
            || scriptObject.getPrototypeOf()
                != (((ObjectNode) node).hasPrototype ? getPrototypeOf() : Null.instance));
  }

  private static boolean hasDefaultAttributes(PropertyDescriptor descriptor) {
    return descriptor.getWritable() && descriptor.getEnumerable() && descriptor.getConfigurable();
  }

  private ObjectNode getCurrentNode() {
    views.requireRunning();
    views.applyPendingWrite();
    return (ObjectNode) node;
  }

  private @Nullable Object findEntry(Object key) {
    String name = Values.asString(key);
    return name == null ? null : getCurrentNode().get(name);
  }

  @Override
  public @Nullable PropertyDescriptor get(Object key) {
    Object entry = findEntry(key);
    if (entry == null) {
      return null;
    }
    Object value = views.toScriptValue(entry);
    PropertyDescriptor descriptor = PropertyDescriptor.createDataDefault(value);
    views.setLatestLookup(new Lookup(this, key, value, descriptor));
    return descriptor;
  }

  @Override
  public boolean containsKey(Object key) {
    return findEntry(key) != null;
  }

  /** Like {@link #removeKey}, returns null, because GraalJS ignores the previous value. */
  @Override
  public @Nullable PropertyDescriptor put(Object key, PropertyDescriptor descriptor) {
    if (!hasDefaultAttributes(descriptor)) {
      throw createAttributeError();
    }
    putEntry(Values.requireString("A key in state", key), descriptor.getValue());
    return null;
  }

  @Override
  public @Nullable PropertyDescriptor removeKey(Object key) {
    getCurrentNode().delete(views.getTransaction(node), key.toString());
    return null;
  }

  @Override
  public Iterable<Object> getKeys() {
    return Arrays.asList(DictionaryTraps.listKeys(getCurrentNode()));
  }

  @Override
  public int size() {
    return getCurrentNode().size();
  }

  @Override
  public boolean isEmpty() {
    return size() == 0;
  }

  @Override
  public void clear() {
    throw createUnusedError();
  }

  @Override
  public Iterable<PropertyDescriptor> getValues() {
    throw createUnusedError();
  }

  @Override
  public MapCursor<Object, PropertyDescriptor> getEntries() {
    throw createUnusedError();
  }

  @Override
  public void replaceAll(
      BiFunction<? super Object, ? super PropertyDescriptor, ? extends PropertyDescriptor>
          function) {
    throw createUnusedError();
  }

  private static RuntimeException createUnusedError() {
    return new UnsupportedOperationException("JSDictionary does not use this method of its table");
  }
}
