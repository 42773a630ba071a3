package dev.leasehold.script.graal;

import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.builtins.JSArray;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import com.oracle.truffle.js.runtime.builtins.JSProxyObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.Null;
import com.oracle.truffle.js.runtime.objects.PropertyDescriptor;
import com.oracle.truffle.js.runtime.objects.Undefined;
import dev.leasehold.script.state.ArrayNode;
import dev.leasehold.script.state.InvalidValueException;
import dev.leasehold.script.state.Node;
import dev.leasehold.script.state.ObjectNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts plain objects and arrays to state nodes. Runs no script code. */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
final class PlainContainers {
  private PlainContainers() {}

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

  /** Returns whether the state gets a copy of {@code object}, because no handler may change it. */
  static boolean isConstant(Realm realm, JSObject object) {
    return (!object.isExtensible() && object.testIntegrityLevel(true)) || realm.isShared(object);
  }

  /**
   * Returns a node with the entries of {@code object}, which are not converted, or throws {@link
   * InvalidValueException}.
   */
  static Node createNode(Realm realm, JSObject object) {
    PlainObjects.Field[] fields = realm.plainObjects.findFields(object);
    if (fields == null) {
      return copyGenerically(realm, object);
    }
    String[] keys = new String[fields.length];
    Object[] values = new Object[fields.length];
    for (int index = 0; index < fields.length; index++) {
      keys[index] = fields[index].name();
      values[index] = fields[index].getValue(object);
    }
    return new ObjectNode(keys, values);
  }

  private static Node copyGenerically(Realm realm, JSObject object) {
    if (object instanceof JSProxyObject) {
      throw new InvalidValueException("is a Proxy, which cannot be saved");
    }
    if (object instanceof JSArrayObject array
        && array.getPrototypeOf() == realm.jsRealm.getArrayPrototype()) {
      return copyArray(realm, array);
    }
    if (!realm.isOrdinaryObject(object)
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

  private static Node copyArray(Realm realm, JSArrayObject array) {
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
    @Nullable Object[] elements = new Object[(int) length];
    for (int index = 0; index < length; index++) {
      PropertyDescriptor descriptor =
          JSArray.isJSFastArray(array) ? null : array.getOwnProperty(Strings.fromInt(index));
      if (descriptor != null && !descriptor.isDataDescriptor()) {
        throw createArrayPropertyError();
      }
      Object element = realm.getElement(array, index);
      elements[index] =
          element != Undefined.instance || array.hasOwnProperty(index) ? element : null;
    }
    return ArrayNode.createWithHoles(elements);
  }

  static InvalidValueException createTypeError(Object value) {
    return new InvalidValueException("is " + Values.describe(value) + ", which cannot be saved");
  }
}
