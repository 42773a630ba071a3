package dev.leasehold.script.js;

import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.runtime.BigInt;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.Symbol;
import com.oracle.truffle.js.runtime.builtins.JSArray;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import com.oracle.truffle.js.runtime.builtins.JSProxyObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSOrdinaryObject;
import com.oracle.truffle.js.runtime.objects.Null;
import com.oracle.truffle.js.runtime.objects.PropertyDescriptor;
import com.oracle.truffle.js.runtime.objects.Undefined;
import dev.leasehold.script.state.ArrayNode;
import dev.leasehold.script.state.Constant;
import dev.leasehold.script.state.InvalidValueException;
import dev.leasehold.script.state.Node;
import dev.leasehold.script.state.Numbers;
import dev.leasehold.script.state.ObjectNode;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Converts the script values that one step wrote into the state. Runs no script code. */
@SuppressWarnings("ReferenceEquality") // Nodes and script values have identity.
public final class StateImporter implements UnaryOperator<Object> {
  /**
   * A script can refer to one large string or frozen object many times, and each reference is
   * copied.
   */
  private static final long MAX_COPIED_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private static final int ESTIMATED_VALUE_BYTES = 32;

  private final Realm realm;
  private long copiedBytes;

  /**
   * The copies of plain objects and arrays. One object gives one node, so that sharing is detected.
   */
  private @Nullable IdentityHashMap<JSObject, Node> copies;

  public StateImporter(Realm realm) {
    this.realm = realm;
  }

  static InvalidValueException createPropertyError(Object key) {
    return new InvalidValueException(
        "has the property "
            + key
            + ", which cannot be saved: it is an accessor, has a symbol as its key, or has special attributes");
  }

  static InvalidValueException createArrayPropertyError() {
    return new InvalidValueException(
        "is an array with a property that is not an ordinary element, which cannot be saved");
  }

  @Override
  public Object apply(Object value) {
    copiedBytes +=
        ESTIMATED_VALUE_BYTES + (value instanceof TruffleString text ? Strings.length(text) : 0L);
    if (copiedBytes > MAX_COPIED_BYTES) {
      throw new InvalidValueException(
          "makes the changes of one turn larger than "
              + MAX_COPIED_BYTES
              + " bytes, an eighth of the worker's heap");
    }
    if (value instanceof TruffleString text) {
      return Strings.toJavaString(text);
    } else if (value instanceof Number number) {
      return Numbers.boxFiniteNumber(number.doubleValue());
    } else if (value == Null.instance) {
      return Constant.NULL;
    } else if (value == Undefined.instance) {
      return Constant.UNDEFINED;
    } else if (value instanceof JSObject object) {
      NodeView view = NodeView.findView(object);
      return view != null ? view.node : importObject(object);
    } else if (value instanceof Symbol || value instanceof BigInt) {
      throw createTypeError(value);
    }
    return value;
  }

  /** Returns whether {@code value} is a plain object that this step has not stored in the state. */
  public boolean isUnsavedObject(Object value) {
    return value instanceof JSOrdinaryObject object
        && object.isExtensible()
        && (copies == null || !copies.containsKey(object));
  }

  /** See {@link CopiedValues}. */
  public void freezeOriginals() {
    if (copies != null) {
      copies.forEach(CopiedValues::freezeOriginal);
    }
  }

  /**
   * A frozen value, such as a module's constant, is copied at each path: no write can reveal the
   * sharing.
   */
  private Node importObject(JSObject object) {
    if (object instanceof JSProxyObject) {
      throw new InvalidValueException("is a Proxy, which cannot be saved");
    }
    if (!object.isExtensible() && object.testIntegrityLevel(true)) {
      return copyObject(object);
    }
    if (copies == null) {
      copies = new IdentityHashMap<>(4);
    }
    return copies.computeIfAbsent(object, this::copyObject);
  }

  private Node copyObject(JSObject object) {
    PlainObjects.Field[] fields = realm.plainObjects.findFields(object);
    if (fields == null) {
      return copyGenerically(object);
    }
    String[] keys = new String[fields.length];
    Object[] values = new Object[fields.length];
    for (int index = 0; index < fields.length; index++) {
      keys[index] = fields[index].name();
      values[index] = fields[index].getValue(object);
    }
    return new ObjectNode(keys, values);
  }

  private Node copyGenerically(JSObject object) {
    if (object instanceof JSArrayObject array
        && array.getPrototypeOf() == realm.jsRealm.getArrayPrototype()) {
      return copyArray(array);
    }
    if (!(object instanceof JSOrdinaryObject)
        || (object.getPrototypeOf() != realm.jsRealm.getObjectPrototype()
            && object.getPrototypeOf() != Null.instance)) {
      throw createTypeError(object);
    }
    List<Object> ownKeys = object.ownPropertyKeys();
    String[] keys = new String[ownKeys.size()];
    Object[] values = new Object[keys.length];
    for (int index = 0; index < keys.length; index++) {
      PropertyDescriptor descriptor = object.getOwnProperty(ownKeys.get(index));
      if (!(ownKeys.get(index) instanceof TruffleString key)
          || !descriptor.isDataDescriptor()
          || !descriptor.getEnumerable()) {
        throw createPropertyError(ownKeys.get(index));
      }
      keys[index] = Strings.toJavaString(key);
      values[index] = descriptor.getValue();
    }
    ObjectNode copy = new ObjectNode(keys, values);
    copy.hasPrototype = object.getPrototypeOf() != Null.instance;
    return copy;
  }

  private static Node copyArray(JSArrayObject array) {
    long length = JSArray.arrayGetLength(array);
    if (length > ArrayNode.MAX_LENGTH) {
      throw new InvalidValueException(
          "has " + length + " elements; the limit is " + ArrayNode.MAX_LENGTH);
    }
    if (array.getShape().getPropertyCount() > 1
        && !array.getShape().getKeyList().stream()
            .allMatch(key -> key.equals(Strings.LENGTH) || JSRuntime.isArrayIndex(key))) {
      throw createArrayPropertyError();
    }
    Object[] elements = new Object[(int) length];
    for (int index = 0; index < length; index++) {
      PropertyDescriptor descriptor =
          JSArray.isJSFastArray(array) ? null : array.getOwnProperty(Strings.fromInt(index));
      if (descriptor != null && !descriptor.isDataDescriptor()) {
        throw createArrayPropertyError();
      }
      elements[index] = JSObject.get(array, index);
    }
    return new ArrayNode(elements);
  }

  private static InvalidValueException createTypeError(Object value) {
    return new InvalidValueException("is " + Values.describe(value) + ", which cannot be saved");
  }
}
