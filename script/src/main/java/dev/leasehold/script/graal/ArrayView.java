package dev.leasehold.script.graal;

import com.oracle.truffle.api.object.Shape;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.array.DynamicArray;
import com.oracle.truffle.js.runtime.array.ScriptArray;
import com.oracle.truffle.js.runtime.builtins.JSArray;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.JSShape;
import com.oracle.truffle.js.runtime.objects.Undefined;
import dev.leasehold.script.state.ArrayNode;
import dev.leasehold.script.state.Transaction;
import java.util.List;

/**
 * A state array. The script sees a real JavaScript array whose storage strategy forwards to the
 * node.
 */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
final class ArrayView extends NodeView {
  private static final Storage STORAGE = new Storage();

  private final JSArrayObject array;

  /** Replaces the storage of {@code array}, whose elements {@code node} must have. */
  ArrayView(
      Shape shape,
      JSDynamicObject prototype,
      ArrayNode node,
      ViewTable views,
      JSArrayObject array) {
    super(shape, prototype, node, views);
    this.array = array;
    scriptObject = array;
    refresh();
  }

  @Override
  void refresh() {
    if (!hasPlainShape()) {
      resetShape(views.factory.realm.arrayShape);
    }
    if (array.getArray() != this || array.getArrayType() != STORAGE) {
      array.setArrayType(STORAGE);
      array.setArray(this);
    }
    updateLength();
  }

  /**
   * With one element, a loop reaches the storage and throws, instead of finding the array empty.
   */
  @Override
  void revoke() {
    JSArray.arraySetLength(array, 1);
  }

  @Override
  void flush() {
    if (isModifiedDirectly()) {
      throw PlainContainers.createArrayPropertyError();
    }
  }

  /**
   * Removes elements or inserts holes, so that the element at index {@code source} gets index
   * {@code target}.
   */
  void moveTail(long source, long target) {
    if (isModifiedDirectly()) {
      throw PlainContainers.createArrayPropertyError().prependPath(node.findPath());
    } else if (target > source) {
      STORAGE.insertHoles(array, source, target - source);
    } else {
      STORAGE.removeRangeImpl(array, target, source);
    }
  }

  private boolean isModifiedDirectly() {
    return !hasPlainShape() || array.getArrayType() != STORAGE;
  }

  /** Ignores hidden properties. */
  private boolean hasPlainShape() {
    Realm realm = views.factory.realm;
    Shape shape = array.getShape();
    return shape == realm.arrayShape
        || (JSArray.isJSFastArray(array)
            && JSShape.isExtensible(shape)
            && array.getPrototypeOf() == realm.jsRealm.getArrayPrototype()
            && shape.getPropertyList().equals(realm.arrayShape.getPropertyList()));
  }

  /** GraalJS reads the length from the array object, not from the strategy. */
  private void updateLength() {
    JSArray.arraySetLength(array, ((ArrayNode) node).size());
  }

  private static final class Storage extends DynamicArray {
    Storage() {
      super(INTEGRITY_LEVEL_NONE, createCache());
    }

    private static ArrayView getView(JSDynamicObject object) {
      ArrayView view = (ArrayView) ((JSArrayObject) object).getArray();
      view.views.requireRunning();
      return view;
    }

    private static ArrayNode getNode(JSDynamicObject object) {
      return (ArrayNode) getView(object).node;
    }

    private static Transaction getTransaction(JSDynamicObject object) {
      return getView(object).views.getTransaction(getNode(object));
    }

    @Override
    public Object getElement(JSDynamicObject object, long index) {
      return hasElement(object, index) ? getElementInBounds(object, index) : Undefined.instance;
    }

    @Override
    public Object getElementInBounds(JSDynamicObject object, long index) {
      return getView(object).views.toScriptValue(getNode(object).get((int) index));
    }

    @Override
    public boolean hasElement(JSDynamicObject object, long index) {
      return index >= 0 && index < length(object) && getNode(object).get((int) index) != null;
    }

    @Override
    public ScriptArray setElementImpl(
        JSDynamicObject object, long index, Object value, boolean strict) {
      if (index >= length(object)) {
        insertHoles(object, length(object), index + 1 - length(object));
      }
      getNode(object)
          .set(getTransaction(object), (int) index, getView(object).views.adoptValue(value));
      return this;
    }

    @Override
    public ScriptArray deleteElementImpl(JSDynamicObject object, long index, boolean strict) {
      if (hasElement(object, index)) {
        getNode(object).set(getTransaction(object), (int) index, null);
      }
      return this;
    }

    @Override
    public ScriptArray setLengthImpl(
        JSDynamicObject object,
        long length,
        com.oracle.truffle.api.nodes.Node location,
        SetLengthProfileAccess profile) {
      if (length > length(object)) {
        insertHoles(object, length(object), length - length(object));
      }
      return removeRangeImpl(object, length, length(object));
    }

    @Override
    public ScriptArray addRangeImpl(JSDynamicObject object, long offset, int size) {
      insertHoles(object, offset, size);
      return this;
    }

    private void insertHoles(JSDynamicObject object, long index, long count) {
      if (length(object) + count > ArrayNode.MAX_LENGTH) {
        throw Values.createRangeError(
            "An array in state can have at most " + ArrayNode.MAX_LENGTH + " elements");
      }
      getNode(object).insertHoles(getTransaction(object), (int) index, (int) count);
      getView(object).updateLength();
    }

    @Override
    public ScriptArray removeRangeImpl(JSDynamicObject object, long start, long end) {
      if (start < end) {
        getNode(object).remove(getTransaction(object), (int) start, (int) (end - start));
        getView(object).updateLength();
      }
      return this;
    }

    @Override
    public long length(JSDynamicObject object) {
      return lengthInt(object);
    }

    @Override
    public int lengthInt(JSDynamicObject object) {
      return getNode(object).size();
    }

    @Override
    public long firstElementIndex(JSDynamicObject object) {
      long first = nextElementIndex(object, -1);
      return first < length(object) ? first : 0;
    }

    @Override
    public long lastElementIndex(JSDynamicObject object) {
      return previousElementIndex(object, length(object));
    }

    @Override
    public long nextElementIndex(JSDynamicObject object, long index) {
      for (long next = index + 1; next < length(object); next++) {
        if (hasElement(object, next)) {
          return next;
        }
      }
      return JSRuntime.MAX_SAFE_INTEGER_LONG;
    }

    @Override
    public long previousElementIndex(JSDynamicObject object, long index) {
      long previous = Math.min(index, length(object)) - 1;
      while (previous >= 0 && !hasElement(object, previous)) {
        previous--;
      }
      return previous;
    }

    @Override
    public List<Object> ownPropertyKeys(JSDynamicObject object) {
      return hasHoles(object) ? ownPropertyKeysHoles(object) : ownPropertyKeysContiguous(object);
    }

    @Override
    public boolean isHolesType() {
      return true;
    }

    @Override
    public boolean hasHoles(JSDynamicObject object) {
      return getNode(object).hasHoles();
    }

    @Override
    protected DynamicArray withIntegrityLevel(int newIntegrityLevel) {
      throw createUnsupportedError();
    }

    @Override
    public Object cloneArray(JSDynamicObject object) {
      throw new UnsupportedOperationException(
          "GraalJS clones only the arrays of its own templates");
    }
  }
}
