package dev.leasehold.script.graal;

import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.builtins.JSProxyObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.PropertyDescriptor;
import com.oracle.truffle.js.runtime.objects.Undefined;
import dev.leasehold.script.state.Node;
import dev.leasehold.script.state.ObjectNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@code Proxy} handler for state objects that are large, or whose keys are data. Each access
 * is a hash lookup.
 */
@SuppressWarnings("ReferenceEquality") // Nodes and script values have identity.
public final class DictionaryTraps {
  private DictionaryTraps() {}

  /**
   * Does what the {@code get} trap would. Returns null unless {@code receiver} is a dictionary that
   * has {@code key}.
   */
  public static @Nullable Object findOwnValue(Object receiver, Object key) {
    NodeView view = findDictionary(receiver);
    String name = view == null ? null : toName(key);
    if (view == null || name == null) {
      return null;
    }
    view.views.applyPendingWrite();
    Object value = ((ObjectNode) view.node).get(name);
    return value == null ? null : view.views.toScriptValue(value);
  }

  /**
   * Does what the {@code set} trap would. Returns false, and has no effect, if the caller must use
   * the generic operation.
   */
  public static boolean tryPutValue(Object receiver, Object key, Object value) {
    NodeView view = findDictionary(receiver);
    String name = view == null ? null : toName(key);
    if (view == null || name == null) {
      return false;
    }
    view.putEntry(name, value);
    return true;
  }

  private static @Nullable NodeView findDictionary(Object receiver) {
    return receiver instanceof JSProxyObject || NodeView.isHashTableObject(receiver)
        ? NodeView.findView(receiver)
        : null;
  }

  private static @Nullable String toName(Object key) {
    return key instanceof Integer ? key.toString() : Values.asString(key);
  }

  static JSObject createHandler(Realm realm) {
    JSObject handler = realm.createObject();

    realm.defineFunction(
        handler,
        "get",
        arguments -> {
          Object value = findValue(arguments);
          return value != null
              ? getView(arguments).views.toScriptValue(value)
              : JSObject.get(getView(arguments), arguments.get(1));
        });
    realm.defineFunction(
        handler,
        "has",
        arguments ->
            findValue(arguments) != null
                || JSObject.hasProperty(getView(arguments), arguments.get(1)));
    realm.defineFunction(
        handler,
        "set",
        arguments ->
            arguments.get(3) == getView(arguments).scriptObject
                ? putValue(arguments, arguments.get(2))
                : JSRuntime.createDataProperty(
                    (JSObject) arguments.get(3), arguments.get(1), arguments.get(2)));
    realm.defineFunction(handler, "defineProperty", DictionaryTraps::defineProperty);
    realm.defineFunction(
        handler,
        "deleteProperty",
        arguments -> {
          NodeView view = getView(arguments);
          if (findValue(arguments) != null) {
            ((ObjectNode) view.node)
                .delete(view.views.getTransaction(view.node), getKey(arguments));
          }
          return true;
        });
    realm.defineFunction(
        handler,
        "getOwnPropertyDescriptor",
        arguments -> {
          Object value = findValue(arguments);
          return value == null
              ? Undefined.instance
              : JSRuntime.fromPropertyDescriptor(
                  PropertyDescriptor.createDataDefault(
                      getView(arguments).views.toScriptValue(value)),
                  realm.context);
        });
    realm.defineFunction(
        handler, "ownKeys", arguments -> realm.createArray(listKeys(getView(arguments).node)));
    for (String trap : List.of("preventExtensions", "setPrototypeOf")) {
      realm.defineFunction(
          handler,
          trap,
          _ -> {
            throw NodeView.createUnsupportedError();
          });
    }
    return handler;
  }

  private static NodeView getView(NativeFunction.Arguments arguments) {
    NodeView view = (NodeView) arguments.get(0);
    view.views.requireRunning();
    return view;
  }

  private static String getKey(NativeFunction.Arguments arguments) {
    return Values.requireString("A key in state", arguments.get(1));
  }

  private static @Nullable Object findValue(NativeFunction.Arguments arguments) {
    String key = Values.asString(arguments.get(1));
    return key == null ? null : ((ObjectNode) getView(arguments).node).get(key);
  }

  private static boolean putValue(NativeFunction.Arguments arguments, Object value) {
    getView(arguments).putEntry(getKey(arguments), value);
    return true;
  }

  private static Object defineProperty(NativeFunction.Arguments arguments) {
    PropertyDescriptor descriptor = JSRuntime.toPropertyDescriptor(arguments.get(2));
    boolean exists = findValue(arguments) != null;
    if (!descriptor.hasValue()
        || !descriptor.getIfHasWritable(exists)
        || !descriptor.getIfHasEnumerable(exists)
        || !descriptor.getIfHasConfigurable(exists)) {
      throw NodeView.createAttributeError();
    }
    return putValue(arguments, descriptor.getValue());
  }

  /**
   * Lists array indexes in ascending order, then the other keys in insertion order, as JavaScript
   * does.
   */
  static Object[] listKeys(Node node) {
    List<Object> indexes = new ArrayList<>();
    List<Object> names = new ArrayList<>();
    node.visitEntries(
        (key, slot, value) -> {
          TruffleString name = Strings.fromJavaString(key);
          (JSRuntime.isArrayIndexString(name) ? indexes : names).add(name);
          return value;
        });
    indexes.sort(Comparator.comparingLong(JSRuntime::propertyKeyToArrayIndex));
    indexes.addAll(names);
    return indexes.toArray();
  }
}
