package dev.leasehold.script.graal;

import com.oracle.truffle.api.frame.FrameDescriptor;
import com.oracle.truffle.api.frame.FrameSlotKind;
import com.oracle.truffle.api.frame.MaterializedFrame;
import com.oracle.truffle.api.object.HiddenKey;
import com.oracle.truffle.api.object.Property;
import com.oracle.truffle.api.source.SourceSection;
import com.oracle.truffle.js.nodes.function.FunctionRootNode;
import com.oracle.truffle.js.runtime.JSFrameUtil;
import com.oracle.truffle.js.runtime.builtins.JSArrayBufferViewBase;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import com.oracle.truffle.js.runtime.builtins.JSMapObject;
import com.oracle.truffle.js.runtime.builtins.JSModuleNamespaceObject;
import com.oracle.truffle.js.runtime.builtins.JSPromise;
import com.oracle.truffle.js.runtime.builtins.JSPromiseObject;
import com.oracle.truffle.js.runtime.builtins.JSProxyObject;
import com.oracle.truffle.js.runtime.builtins.JSSetObject;
import com.oracle.truffle.js.runtime.builtins.JSTypedArrayObject;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSOrdinaryObject;
import com.oracle.truffle.js.runtime.objects.PropertyDescriptor;
import com.oracle.truffle.js.runtime.util.JSHashMap;
import com.oracle.truffle.js.runtime.util.WeakMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Lists the objects and scopes to which an object or scope refers. */
final class References {
  private References() {}

  static Set<Object> createIdentitySet() {
    return Collections.newSetFromMap(new IdentityHashMap<>());
  }

  /** Adds to {@code found} what {@code root} reaches through values that {@code filter} accepts. */
  static void addReachable(Object root, Predicate<Object> filter, Set<Object> found) {
    ArrayDeque<Object> queue = new ArrayDeque<>(List.of(root));
    for (Object value = queue.poll(); value != null; value = queue.poll()) {
      if (filter.test(value) && found.add(value)) {
        queue.addAll(listTargets(value));
      }
    }
  }

  static List<Object> listTargets(Object source) {
    List<@Nullable Object> values = new ArrayList<>();
    if (source instanceof MaterializedFrame scope) {
      for (int slot = 0; slot < scope.getFrameDescriptor().getNumberOfSlots(); slot++) {
        values.add(readSlot(scope, slot));
      }
      Collections.addAll(values, scope.getArguments());
    } else if (source instanceof JSProxyObject proxy) {
      Collections.addAll(values, proxy.getProxyTarget(), proxy.getProxyHandler());
    } else if (!(source instanceof JSModuleNamespaceObject)) {
      addInternalValues((JSObject) source, values);
      addProperties((JSObject) source, values);
    }
    return values.stream().filter(Objects::nonNull).filter(References::isObjectOrScope).toList();
  }

  static boolean isObjectOrScope(Object value) {
    return value instanceof JSObject || value instanceof MaterializedFrame;
  }

  /** Returns null for an uninitialized variable, and for a temporary value of the interpreter. */
  static @Nullable Object readSlot(MaterializedFrame scope, int slot) {
    FrameDescriptor descriptor = scope.getFrameDescriptor();
    Object value = scope.getTag(slot) == FrameSlotKind.Illegal.tag ? null : scope.getValue(slot);
    return (!JSFrameUtil.isInternal(descriptor, slot)
            || value instanceof MaterializedFrame
            || value instanceof JSOrdinaryObject
            || value instanceof JSFunctionObject
            || String.valueOf(descriptor.getSlotName(slot)).equals("*default*"))
        ? value
        : null;
  }

  static List<HiddenKey> listPrivateFields(JSObject object) {
    List<HiddenKey> keys = new ArrayList<>(0);
    for (Property property : object.getShape().getPropertyListInternal(true)) {
      if (property.getKey() instanceof HiddenKey key && key.getName().startsWith("#")) {
        keys.add(key);
      }
    }
    return keys;
  }

  /**
   * Returns the file that defines {@code value}, or null unless it is a function of the release.
   */
  static @Nullable String findDefiningPath(Object value) {
    SourceSection section =
        (value instanceof JSFunctionObject function
                && !function.getFunctionData().isBuiltin()
                && !(function instanceof JSFunctionObject.Bound)
                && function.getFunctionData().getRootNode() instanceof FunctionRootNode root)
            ? root.getSourceSection()
            : null;
    return section != null && ReleaseSources.isReleaseFile(section.getSource().getName())
        ? section.getSource().getName()
        : null;
  }

  static void addInternalValues(JSObject object, List<@Nullable Object> values) {
    switch (object) {
      case JSFunctionObject.Bound bound -> {
        Collections.addAll(values, bound.getBoundTargetFunction(), bound.getBoundThis());
        Collections.addAll(values, bound.getBoundArguments());
      }
      case JSFunctionObject function ->
          Collections.addAll(values, function.getEnclosingFrame(), function.getLexicalThis());
      case JSMapObject map -> addEntries(map.getMap(), values);
      case JSSetObject set -> addEntries(set.getMap(), values);
      case JSArrayBufferViewBase view -> values.add(view.getArrayBuffer());
      case JSPromiseObject promise when !JSPromise.isPending(promise) ->
          values.add(promise.getPromiseResult());
      default -> {}
    }
  }

  private static void addEntries(JSHashMap map, List<@Nullable Object> values) {
    for (JSHashMap.Cursor cursor = map.getEntries(); cursor.advance(); ) {
      Collections.addAll(values, cursor.getKey(), cursor.getValue());
    }
  }

  private static void addProperties(JSObject object, List<@Nullable Object> values) {
    for (Object key :
        object instanceof JSTypedArrayObject
            ? object.getShape().getKeyList()
            : object.ownPropertyKeys()) {
      PropertyDescriptor descriptor = object.getOwnProperty(key);
      Collections.addAll(values, descriptor.getValue(), descriptor.getGet(), descriptor.getSet());
    }
    values.add(object.getPrototypeOf());
    listPrivateFields(object).forEach(key -> values.add(JSDynamicObject.getOrNull(object, key)));
    // GraalJS keeps the values of a WeakMap in their keys.
    if (JSDynamicObject.getOrNull(object, WeakMap.INVERTED_WEAK_MAP_KEY)
        instanceof Map<?, ?> entries) {
      values.addAll(entries.values());
    }
  }
}
