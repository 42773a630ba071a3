package dev.leasehold.script.graal;

import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import com.oracle.truffle.js.runtime.builtins.JSProxy;
import com.oracle.truffle.js.runtime.builtins.JSProxyObject;
import com.oracle.truffle.js.runtime.objects.JSNonProxyObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSOrdinaryObject;
import com.oracle.truffle.js.runtime.objects.PropertyDescriptor;

/**
 * What each kind of property write, in compiled code, the interpreter or a built-in, adds to
 * GraalJS's own.
 */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
final class PropertyWrites {
  private PropertyWrites() {}

  /** Replaces the writing functions of {@code Object} and {@code Reflect}. */
  static void define(Realm realm) {
    Object object = realm.jsRealm.getObjectConstructor();
    Object reflect =
        Values.getProperty(realm.jsRealm.getGlobalObject(), new PropertyKey("Reflect"));
    realm.wrapFunction(object, "assign", (_, arguments) -> assignSources(realm, arguments));
    realm.wrapFunction(object, "defineProperty", PropertyWrites::callDefiner);
    realm.wrapFunction(object, "defineProperties", PropertyWrites::callDefiner);
    realm.wrapFunction(reflect, "defineProperty", PropertyWrites::callDefiner);
    realm.wrapFunction(
        reflect,
        "set",
        (builtIn, arguments) -> {
          Object receiver = arguments.others() == null ? arguments.get(0) : arguments.get(3);
          boolean isWritten =
              (Boolean) arguments.passTo(builtIn)
                  || overrideInherited(
                      realm, arguments.get(0), arguments.get(1), arguments.get(2), receiver);
          finishWrite(receiver, arguments.get(2));
          return isWritten;
        });
    realm.wrapFunction(
        reflect,
        "deleteProperty",
        (builtIn, arguments) ->
            ArrayFunctions.deleteProperty(
                arguments.get(0),
                arguments.get(1),
                (target, key) ->
                    (Boolean)
                        FunctionCode.INTERPRETED.call(builtIn, reflect, target, key, null, null)));
  }

  /**
   * Must follow a write by GraalJS, which reports neither a view's new key nor an emptied array.
   */
  static void finishWrite(Object receiver, Object value) {
    Object target = Values.unwrapProxies(receiver);
    if (target instanceof RecordView view) {
      view.adoptAddedValue(value);
    } else if (target instanceof JSArrayObject) {
      ArrayFunctions.resetStorageIfEmpty(target);
    } else if (NodeView.findView(target) instanceof AdoptedObject view) {
      view.views.applyPendingWrite();
    }
  }

  /**
   * Defines {@code key} on {@code receiver} if the assignment fails only because {@link SharedData}
   * has frozen a prototype of {@code target}. Otherwise returns false, and has no effect.
   */
  static boolean overrideInherited(
      Realm realm, Object target, Object key, Object value, Object receiver) {
    Object first = target;
    while (first instanceof JSProxyObject proxy
        && proxy.getProxyHandler() instanceof JSOrdinaryObject traps
        && !traps.hasProperty(JSProxy.SET)) {
      first = proxy.getProxyTarget();
    }
    if (!(receiver instanceof JSObject object) || key instanceof JSObject) {
      return false;
    }
    Object name = JSRuntime.toPropertyKey(key);
    for (Object next = first;
        next instanceof JSNonProxyObject owner;
        next = owner.getPrototypeOf()) {
      if (owner.hasOwnProperty(name)) {
        return owner != receiver
            && realm.wasWritable(owner, name)
            && JSRuntime.createDataProperty(object, name, value);
      }
    }
    return false;
  }

  /**
   * Returns whether {@code target.__proto__} means the prototype. {@code Object.prototype} has no
   * such accessor, so that a computed key, such as a player's name, is always data.
   */
  static boolean inheritsPrototypeAccessor(Realm realm, Object target) {
    for (Object next = target; next instanceof JSObject owner; next = owner.getPrototypeOf()) {
      if (owner.hasOwnProperty(JSObject.PROTO)) {
        return false;
      } else if (owner == realm.jsRealm.getObjectPrototype()) {
        return !realm.isLegacy;
      }
    }
    return false;
  }

  private static Object callDefiner(Object builtIn, NativeFunction.Arguments arguments) {
    try {
      return arguments.passTo(builtIn);
    } finally {
      if (Values.unwrapProxies(arguments.get(0)) instanceof RecordView view) {
        view.adoptAddedValues();
      }
      finishWrite(arguments.get(0), Values.UNDEFINED);
    }
  }

  private static Object assignSources(Realm realm, NativeFunction.Arguments arguments) {
    JSObject target = (JSObject) JSRuntime.toObject(arguments.get(0));
    Object[] sources = arguments.toArray();
    for (int index = 1; index < sources.length; index++) {
      if (!Values.isAbsent(sources[index])) {
        JSObject source = (JSObject) JSRuntime.toObject(sources[index]);
        for (Object key : source.ownPropertyKeys()) {
          PropertyDescriptor descriptor = source.getOwnProperty(key);
          if (descriptor != null && descriptor.getEnumerable()) {
            assignProperty(realm, target, key, JSObject.get(source, key));
          }
        }
      }
    }
    return target;
  }

  private static void assignProperty(Realm realm, JSObject target, Object key, Object value) {
    Execution.checkStopped(realm);
    if (!overrideInherited(realm, target, key, value, target)) {
      JSObject.set(target, key, value, true, null);
    }
    finishWrite(target, value);
  }
}
