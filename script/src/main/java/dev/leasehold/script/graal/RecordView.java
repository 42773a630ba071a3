package dev.leasehold.script.graal;

import com.oracle.truffle.api.object.DynamicObjectLibrary;
import com.oracle.truffle.api.object.Property;
import com.oracle.truffle.api.object.Shape;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.objects.JSAttributes;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSProperty;
import com.oracle.truffle.js.runtime.objects.PropertyProxy;
import dev.leasehold.script.state.KeyTable;
import dev.leasehold.script.state.ObjectNode;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * A small state object. Its shape has one constant property per key, which forwards to the node's
 * slot, so GraalJS's inline caches apply and creating the view copies nothing. GraalJS adds and
 * deletes properties on the view itself; that changes the shape, and {@link #flush} then updates
 * the node.
 */
@SuppressWarnings("ReferenceEquality") // Nodes and script values have identity.
public final class RecordView extends NodeView {
  private static final int FLAGS = JSAttributes.getDefault() | JSProperty.PROXY;

  private KeyTable keys;
  private Shape expectedShape;

  private static final class SlotProperty extends PropertyProxy {
    private final int slot;

    SlotProperty(int slot) {
      this.slot = slot;
    }

    @Override
    public Object get(JSDynamicObject store) {
      return ((RecordView) store).readSlot(slot);
    }

    @Override
    public boolean set(JSDynamicObject store, Object value) {
      ((RecordView) store).writeSlot(slot, value);
      return true;
    }
  }

  RecordView(Shape shape, JSDynamicObject prototype, ObjectNode node, ViewTable views) {
    super(shape, prototype, node, views);
    this.keys = node.getKeys();
    this.expectedShape = shape;
  }

  /**
   * Returns the slot to which {@code property} forwards, or -1 if it is not a property of a view.
   */
  public static int findSlot(Property property) {
    return (JSProperty.isProxy(property)
            && JSProperty.getConstantProxy(property) instanceof SlotProperty proxy)
        ? proxy.slot
        : -1;
  }

  public Object readSlot(int slot) {
    Object value = ((ObjectNode) node).getSlot(slot);
    return value instanceof Integer ? value : views.toScriptValue(value);
  }

  public void writeSlot(int slot, Object value) {
    ((ObjectNode) node).setSlot(views.getTransaction(node), slot, views.adoptValue(value));
  }

  /** Follows a write of {@code value} that may have added a key to the view itself. */
  void adoptAddedValue(Object value) {
    if (!hasKeyChanges() || !(value instanceof JSObject)) {
      return;
    }
    Object lastKey = getShape().getLastProperty().getKey();
    if (JSDynamicObject.getOrNull(this, lastKey) == value) {
      adoptProperty(lastKey);
    } else if (views.toScriptValue(views.adoptValue(value)) != value) {
      adoptAddedValues();
    }
  }

  void adoptAddedValues() {
    if (hasKeyChanges()) {
      getShape().getKeyList().forEach(this::adoptProperty);
    }
  }

  private void adoptProperty(Object key) {
    if (key instanceof TruffleString
        && JSDynamicObject.getOrNull(this, key) instanceof JSObject value) {
      Object stored = views.toScriptValue(views.adoptValue(value));
      if (stored != value) {
        DynamicObjectLibrary.getUncached().putIfPresent(this, key, stored);
      }
    }
  }

  static Shape createShape(Shape emptyShape, ObjectNode node) {
    Shape.DerivedBuilder builder = Shape.newBuilder(emptyShape);
    node.visitEntries(
        (key, slot, value) -> {
          builder.addConstantProperty(Strings.constant(key), new SlotProperty(slot), FLAGS);
          return value;
        });
    return builder.build();
  }

  @Override
  void refresh() {
    ObjectNode object = (ObjectNode) node;
    if (!keys.isShared() || !keys.equals(object.getKeys())) {
      keys = object.getKeys();
      expectedShape = views.factory.getRecordShape(object);
    }
    if (getShape() != expectedShape) {
      resetShape(expectedShape);
    }
  }

  @Override
  void revoke() {
    resetShape(views.factory.getRevokedShape());
  }

  boolean hasKeyChanges() {
    return getShape() != expectedShape;
  }

  @Override
  void flush() {
    if (!hasKeyChanges()) {
      return;
    }
    ObjectNode object = (ObjectNode) node;
    Map<String, Object> added = new LinkedHashMap<>();
    Set<String> kept = new HashSet<>();
    if (getPrototypeOf() != views.factory.realm.jsRealm.getObjectPrototype() || !isExtensible()) {
      throw createIntegrityError();
    }
    int lastSlot = -1;
    for (Property property : getShape().getPropertyList()) {
      if (!(property.getKey() instanceof TruffleString key)
          || (property.getFlags() | JSProperty.PROXY) != FLAGS) {
        throw PlainContainers.createPropertyError(property.getKey());
      }
      String name = Strings.toJavaString(key);
      // A redefined key keeps its position; one that was deleted and added again is out of order.
      int slot = object.getKeys().findSlot(name);
      if (slot > lastSlot || JSProperty.isProxy(property)) {
        kept.add(name);
      }
      lastSlot = slot > lastSlot ? slot : Integer.MAX_VALUE;
      if (!JSProperty.isProxy(property)) {
        added.put(name, JSDynamicObject.getOrNull(this, key));
      }
    }
    for (int slot = 0; slot < object.getKeys().getSlotCount(); slot++) {
      String key = object.getKeys().getKey(slot);
      if (object.getSlot(slot) != null && !kept.contains(key)) {
        object.delete(views.getTransaction(node), key);
      }
    }
    added.forEach((key, value) -> object.put(views.getTransaction(node), key, value));
  }
}
