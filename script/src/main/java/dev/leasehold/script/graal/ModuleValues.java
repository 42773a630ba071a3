package dev.leasehold.script.graal;

import static java.util.Objects.requireNonNull;

import com.oracle.truffle.api.frame.MaterializedFrame;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.builtins.JSArrayObject;
import com.oracle.truffle.js.runtime.builtins.JSDateObject;
import com.oracle.truffle.js.runtime.builtins.JSFunction;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import com.oracle.truffle.js.runtime.builtins.JSMapObject;
import com.oracle.truffle.js.runtime.builtins.JSModuleNamespaceObject;
import com.oracle.truffle.js.runtime.builtins.JSProxyObject;
import com.oracle.truffle.js.runtime.builtins.JSRegExp;
import com.oracle.truffle.js.runtime.builtins.JSRegExpObject;
import com.oracle.truffle.js.runtime.builtins.JSSetObject;
import com.oracle.truffle.js.runtime.builtins.JSTypedArrayObject;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSOrdinaryObject;
import com.oracle.truffle.js.runtime.objects.PropertyDescriptor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Describes module-level values by their content, without running script code. */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
public final class ModuleValues {
  private static final List<String> BUILT_IN_NAMESPACES =
      List.of("Math", "JSON", "Reflect", "Intl", "console", "crypto");

  private ModuleValues() {}

  /**
   * Returns whether {@link #describeContent} and {@link #listMembers} cover all of {@code object}.
   */
  public static boolean isDescribable(Realm realm, JSObject object) {
    return switch (object) {
      // A constructor's text lacks the initializers of its class's fields.
      case JSFunctionObject function -> !function.getFunctionData().isClassConstructor();
      case JSArrayObject _,
          JSMapObject _,
          JSSetObject _,
          JSRegExpObject _,
          JSDateObject _,
          JSModuleNamespaceObject _ ->
          true;
      default -> object instanceof JSOrdinaryObject && object != realm.jsRealm.getGlobalObject();
    };
  }

  /**
   * Returns a primitive's value, a function's source text, or what an object has besides members.
   */
  public static String describeContent(Object value) {
    return switch (value) {
      case JSFunctionObject function when References.findDefiningPath(function) != null ->
          requireNonNull(function.getFunctionData().getRootNode())
              .getSourceSection()
              .getCharacters()
              .toString();
      case JSFunctionObject function -> "built-in " + JSFunction.getName(function);
      case JSRegExpObject pattern -> JSRegExp.prototypeToString(pattern).toString();
      case JSDateObject date -> "date " + date.getTimeMillis();

      case JSObject object -> object.getClassName().toString();
      case TruffleString text -> "'" + text;
      default -> JSRuntime.safeToString(value).toString();
    };
  }

  /** Returns whether the engine or the runtime, and so no release, defines {@code object}. */
  public static boolean isBuiltIn(Realm realm, JSObject object) {
    if (object instanceof JSFunctionObject) {
      return !(object instanceof JSFunctionObject.Bound)
          && References.findDefiningPath(object) == null;
    }
    JSDynamicObject global = realm.jsRealm.getGlobalObject();
    return BUILT_IN_NAMESPACES.stream()
            .anyMatch(
                name -> JSDynamicObject.getOrNull(global, Strings.fromJavaString(name)) == object)
        || (JSDynamicObject.getOrNull(object, JSObject.CONSTRUCTOR)
                instanceof JSFunctionObject constructor
            && JSDynamicObject.getOrNull(constructor, JSObject.PROTOTYPE) == object
            && isBuiltIn(realm, constructor));
  }

  /**
   * Lists the keys, values, accessors, entries and the prototype of {@code object}, but no scope.
   */
  public static List<Object> listMembers(JSObject object) {
    if (object instanceof JSProxyObject proxy) {
      return List.of(proxy.getProxyTarget(), proxy.getProxyHandler());
    }
    List<@Nullable Object> members = new ArrayList<>();
    References.addInternalValues(object, members);
    for (Object key : object instanceof JSTypedArrayObject ? List.of() : object.ownPropertyKeys()) {
      PropertyDescriptor descriptor = object.getOwnProperty(key);
      Collections.addAll(
          members, key, descriptor.getValue(), descriptor.getGet(), descriptor.getSet());
    }
    References.listPrivateFields(object)
        .forEach(key -> members.add(JSDynamicObject.getOrNull(object, key)));
    members.add(object.getPrototypeOf());
    return members.stream()
        .filter(Objects::nonNull)
        .filter(member -> !(member instanceof MaterializedFrame))
        .toList();
  }
}
