package dev.leasehold.script.compiler.runtime;

import static java.util.Objects.requireNonNull;

import com.oracle.truffle.api.object.Location;
import com.oracle.truffle.api.object.Property;
import com.oracle.truffle.api.object.Shape;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.nodes.access.PropertyGetNode;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.builtins.JSArray;
import com.oracle.truffle.js.runtime.builtins.JSFunction;
import com.oracle.truffle.js.runtime.builtins.JSMap;
import com.oracle.truffle.js.runtime.builtins.JSOrdinary;
import com.oracle.truffle.js.runtime.builtins.JSPromise;
import com.oracle.truffle.js.runtime.builtins.JSSet;
import com.oracle.truffle.js.runtime.builtins.JSString;
import com.oracle.truffle.js.runtime.objects.JSAttributes;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSProperty;
import com.oracle.truffle.js.runtime.objects.JSShape;
import com.oracle.truffle.js.runtime.objects.PropertyProxy;
import com.oracle.truffle.js.runtime.objects.Undefined;
import dev.leasehold.script.graal.DictionaryTraps;
import dev.leasehold.script.graal.ObjectLayout;
import dev.leasehold.script.graal.PlainObjects;
import dev.leasehold.script.graal.Realm;
import dev.leasehold.script.graal.RecordView;
import dev.leasehold.script.graal.Values;
import org.jspecify.annotations.Nullable;

/**
 * The inline cache of one {@code receiver.key} expression, and the first entry of its list of
 * shapes. It relies on the built-in prototypes being frozen, so no entry is ever invalidated.
 */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
public final class PropertyReader {
  private static final int MAX_ENTRY_COUNT = 8;

  // How to read the property from a receiver with this entry's shape. An enum would cost two more
  // loads.
  private static final int GENERIC = 0;
  private static final int STATE_SLOT = 1;
  private static final int LAYOUT_VALUE = 2;
  private static final int INHERITED_CONSTANT = 3;
  private static final int OWN_VALUE = 4;
  private static final int COMPUTED = 5;
  private static final int ARRAY_LENGTH = 6;

  private final Realm realm;
  private final TruffleString key;
  private @Nullable Shape shape;
  private int kind;
  private int index;
  private Object constant = Undefined.instance;

  /** A frozen receiver whose own value is {@link #constant}. */
  private @Nullable Object constantOwner;

  private @Nullable Location location;
  private @Nullable PropertyReader nextEntry;
  private @Nullable Object stringMethod;
  private @Nullable PropertyGetNode genericNode;

  public PropertyReader(Realm realm, String key) {
    this.realm = realm;
    this.key = key.equals("length") ? Strings.LENGTH : Strings.constant(key);
  }

  public Object read(Object receiver) {
    if (!(receiver instanceof JSObject object)) {
      return readFromPrimitive(receiver);
    }
    PropertyReader entry = object.getShape() == shape ? this : findEntry(object);
    if (entry == null) {
      return readGenerically(object);
    }
    return switch (entry.kind) {
      case STATE_SLOT -> ((RecordView) object).readSlot(entry.index);
      case LAYOUT_VALUE -> ObjectLayout.getValue(object, entry.index);
      case INHERITED_CONSTANT -> entry.constant;
      case OWN_VALUE ->
          object == entry.constantOwner
              ? entry.constant
              : PlainObjects.readLocation(object, requireNonNull(entry.location));
      case COMPUTED -> ((PropertyProxy) entry.constant).get(object);
      case ARRAY_LENGTH -> Values.fromLong(JSArray.arrayGetLength(object));
      default -> readGenerically(object);
    };
  }

  private Object readFromPrimitive(Object receiver) {
    if (receiver instanceof TruffleString text) {
      if (key == Strings.LENGTH) {
        return Strings.length(text);
      }
      if (stringMethod == null) {
        stringMethod = findInheritedConstant(realm.jsRealm.getStringPrototype());
      }
      if (stringMethod != null) {
        return stringMethod;
      }
    }
    return readGenerically(receiver);
  }

  private Object readGenerically(Object receiver) {
    Object value = DictionaryTraps.findOwnValue(receiver, key);
    if (value != null) {
      return value;
    }
    if (genericNode == null) {
      genericNode = realm.adoptNode(PropertyGetNode.create(key, realm.context));
    }
    return genericNode.getValue(receiver);
  }

  /** Returns null if the list is full. */
  private @Nullable PropertyReader findEntry(JSObject object) {
    PropertyReader entry = this;
    for (int count = 1; entry.shape != object.getShape(); count++) {
      if (entry.shape == null) {
        entry.kind = entry.analyzeProperty(object);
        entry.shape = object.getShape();
      } else if (count == MAX_ENTRY_COUNT) {
        return null;
      } else {
        if (entry.nextEntry == null) {
          entry.nextEntry = new PropertyReader(realm, key.toString());
        }
        entry = entry.nextEntry;
      }
    }
    return entry;
  }

  /** Returns the kind of access, and sets the fields that it needs. */
  private int analyzeProperty(JSObject object) {
    if (!isDescribedByShape(object)) {
      return GENERIC;
    }
    Property property = object.getShape().getProperty(key);
    if (property == null) {
      Object inherited =
          JSShape.isPrototypeInShape(object.getShape())
              ? findInheritedConstant(object.getPrototypeOf())
              : null;
      constant = Variables.replaceNull(inherited);
      return inherited == null ? GENERIC : INHERITED_CONSTANT;
    } else if (key == Strings.LENGTH && realm.isPlainArray(object)) {
      return ARRAY_LENGTH;
    } else if (JSProperty.isProxy(property) && property.getLocation().isConstant()) {
      constant = JSProperty.getConstantProxy(property);
      index = RecordView.findSlot(property);
      return index >= 0 ? STATE_SLOT : COMPUTED;
    } else if (!isPlainData(property)) {
      return GENERIC;
    }
    location = property.getLocation();
    if (isConstant(property) && realm.isShared(object)) {
      constantOwner = object;
      constant = PlainObjects.readLocation(object, location);
    }
    index = realm.plainObjects.findValueIndex(object.getShape(), key.toString());
    return index >= 0 ? LAYOUT_VALUE : OWN_VALUE;
  }

  /** Returns null unless the lookup from {@code first} on will always give the same value. */
  private @Nullable Object findInheritedConstant(JSDynamicObject first) {
    for (JSDynamicObject owner = first;
        owner instanceof JSObject object;
        owner = owner.getPrototypeOf()) {
      if (!isDescribedByShape(object)) {
        return null;
      }
      Property property = object.getShape().getProperty(key);
      if (property != null) {
        return (isPlainData(property) && isConstant(property)) ? JSObject.get(object, key) : null;
      } else if (object.isExtensible()) {
        return null;
      }
    }
    return Undefined.instance;
  }

  /** Returns whether the shape lists all own properties whose keys are identifiers. */
  private boolean isDescribedByShape(JSObject object) {
    Object type = JSShape.getJSClassNoCast(object.getShape());
    return type instanceof JSOrdinary
        || type == JSArray.INSTANCE
        || type == JSFunction.INSTANCE
        || type == JSMap.INSTANCE
        || type == JSSet.INSTANCE
        || type == JSPromise.INSTANCE
        || type == JSString.INSTANCE
        || object == realm.jsRealm.getObjectPrototype();
  }

  private static boolean isPlainData(Property property) {
    return (property.getFlags() & ~JSAttributes.ATTRIBUTES_MASK) == 0;
  }

  private static boolean isConstant(Property property) {
    return !JSProperty.isWritable(property) && !JSProperty.isConfigurable(property);
  }
}
