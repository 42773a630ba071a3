package dev.leasehold.script.graal;

import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSOrdinaryObject;
import com.oracle.truffle.js.runtime.objects.PropertyDescriptor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Builds one ordinary object whose keys are not known in advance. */
public final class ObjectBuilder {
  private final Realm realm;
  private Object object;

  /** Null once {@link #object} is a valid object, to which GraalJS adds further properties. */
  private @Nullable ObjectLayout layout;

  public ObjectBuilder(Realm realm) {
    this.realm = realm;
    object = realm.createObject();
    layout = realm.plainObjects.emptyLayout;
  }

  /** Defines or replaces a property. */
  public void putProperty(String key, Object value) {
    if (layout != null) {
      ObjectLayout successor = realm.plainObjects.findSuccessor(layout, key);
      if (successor != null) {
        appendProperty(successor, value);
        return;
      }
      int index = layout.keys.indexOf(key);
      if (index >= 0) {
        ObjectLayout.setValue(object, index, value);
        return;
      }
    }
    // Unlike a definition, an assignment turns an object with very many keys into a hash table.
    TruffleString name = Strings.fromJavaString(key);
    if (realm.jsRealm.getObjectPrototype().getShape().hasProperty(name)) {
      JSRuntime.createDataProperty((JSObject) build(), name, value);
    } else {
      JSObject.set((JSObject) build(), name, value);
    }
  }

  /** Takes a script string or a symbol as {@code key}. */
  public void putComputedProperty(Object key, Object value) {
    if (key instanceof TruffleString name) {
      putProperty(Strings.toJavaString(name), value);
    } else {
      JSRuntime.createDataProperty((JSObject) build(), key, value);
    }
  }

  /** Does what {@code ...source} does in an object literal. */
  public void putAll(Object source) {
    PlainObjects.Field[] fields =
        source instanceof JSOrdinaryObject plain ? realm.plainObjects.findFields(plain) : null;
    if (fields != null) {
      for (PlainObjects.Field field : fields) {
        putProperty(field.name(), field.getValue((JSObject) source));
      }
    } else if (!Values.isAbsent(source)) {
      putAllExcept(source, new Object[0]);
    }
  }

  /** Copies the own enumerable properties of {@code source} whose keys are not excluded. */
  public void putAllExcept(Object source, Object[] excludedKeys) {
    JSObject owner = (JSObject) JSRuntime.toObject(source);
    for (Object key : owner.ownPropertyKeys()) {
      PropertyDescriptor descriptor =
          Arrays.asList(excludedKeys).contains(key) ? null : owner.getOwnProperty(key);
      if (descriptor != null && descriptor.getEnumerable()) {
        putComputedProperty(
            key,
            owner instanceof RecordView && descriptor.isDataDescriptor()
                ? descriptor.getValue()
                : JSObject.get(owner, key));
      }
    }
  }

  public Object build() {
    if (layout != null) {
      object = layout.finishObject(object);
      layout = null;
    }
    return object;
  }

  /** Returns the layout that followed the current one most recently. */
  @Nullable ObjectLayout predictSuccessor() {
    return layout == null ? null : layout.lastSuccessor;
  }

  void appendProperty(ObjectLayout successor, Object value) {
    ObjectLayout.appendValue(object, successor.keys.size() - 1, value);
    layout = successor;
  }
}
