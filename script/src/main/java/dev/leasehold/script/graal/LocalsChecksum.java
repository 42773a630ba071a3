package dev.leasehold.script.graal;

import com.oracle.truffle.api.frame.FrameSlotKind;
import com.oracle.truffle.api.frame.MaterializedFrame;
import com.oracle.truffle.api.object.Property;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.runtime.BigInt;
import com.oracle.truffle.js.runtime.Symbol;
import com.oracle.truffle.js.runtime.builtins.JSArrayBufferObject;
import com.oracle.truffle.js.runtime.builtins.JSDateObject;
import com.oracle.truffle.js.runtime.builtins.JSError;
import com.oracle.truffle.js.runtime.builtins.JSErrorObject;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import com.oracle.truffle.js.runtime.builtins.JSModuleNamespaceObject;
import com.oracle.truffle.js.runtime.builtins.JSPromiseObject;
import com.oracle.truffle.js.runtime.builtins.JSProxyObject;
import com.oracle.truffle.js.runtime.builtins.JSTypedArrayObject;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.Null;
import com.oracle.truffle.js.runtime.objects.PropertyDescriptor;
import com.oracle.truffle.js.runtime.util.SimpleArrayList;
import dev.leasehold.script.state.Constant;
import dev.leasehold.script.state.InvalidValueException;
import dev.leasehold.script.state.Node;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Hashes the values that a suspended handler holds, breadth first, without running script code. A
 * mutable module can give a replayed handler other values although its changes and effects repeat.
 */
@SuppressWarnings("ReferenceEquality") // Script values have identity.
public final class LocalsChecksum {
  /**
   * Checksums of different versions are not compared. Increase it with a change to this class, to
   * the compiler's local variables or to the version of GraalJS.
   */
  public static final int VERSION = 4;

  /** Bounds the time of one checksum, which the turn's CPU limit does not cover. */
  private static final int MAX_VALUE_COUNT = 1_000_000;

  /** The classes of GraalJS and the compiler whose fields hold script values. */
  private static final Set<String> HOLDER_CLASSES =
      Set.of(
          "AsyncCall",
          "Cell",
          "Iteration",
          "IteratorRecord",
          "JSArrayIteratorObject",
          "JSGeneratorObject",
          "JobCallback",
          "PromiseCapabilityRecord",
          "PromiseReactionRecord",
          "ResolveElementArgs");

  private static final ClassValue<List<VarHandle>> HOLDER_FIELDS =
      new ClassValue<>() {
        @Override
        protected List<VarHandle> computeValue(Class<?> type) {
          return HOLDER_CLASSES.contains(type.getSimpleName())
              ? Stream.of(type.getDeclaredFields())
                  .filter(field -> !Modifier.isStatic(field.getModifiers()))
                  .sorted(Comparator.comparing(Field::getName))
                  .map(field -> PrivateFields.findField(type, field.getName()))
                  .toList()
              : List.of();
        }
      };

  private final Realm realm;
  private final IdentityHashMap<Object, Integer> constantHashes = new IdentityHashMap<>();

  public LocalsChecksum(Realm realm) {
    this.realm = realm;
  }

  /**
   * Requires that the step's transaction is prepared, which gives new nodes their IDs.
   *
   * @throws InvalidValueException if too many values are reachable from {@code roots}
   */
  public int computeChecksum(List<Object> roots) {
    Set<Object> visited = References.createIdentitySet();
    ArrayDeque<Object> queue = new ArrayDeque<>();
    queue.add(roots.toArray());
    WeakEntries.Search weakEntries = realm.weakEntries.new Search();
    int checksum = 0;
    int valueCount = 0;
    while (!queue.isEmpty()) {
      Object container = queue.remove();
      List<@Nullable Object> values = listValues(container);
      weakEntries.addEntries(container, values);
      valueCount += values.size();
      if (valueCount > MAX_VALUE_COUNT) {
        throw new InvalidValueException(
                "holds more than %d keys and values across an await, which is the limit with mutableModules"
                    .formatted(MAX_VALUE_COUNT))
            .prependPath("The handler");
      }
      for (Object value : values) {
        checksum = 31 * checksum + hashValue(value);
        if (value != null && isLocalContainer(value) && visited.add(value)) {
          queue.add(value);
        }
      }
    }
    return checksum;
  }

  private boolean isLocalContainer(Object value) {
    return References.isObjectOrScope(value)
        ? !realm.sharedValues.contains(value)
        : value instanceof Object[]
            || value instanceof Node
            || value instanceof Symbol
            || value instanceof SimpleArrayList
            || !HOLDER_FIELDS.get(value.getClass()).isEmpty();
  }

  /** A module-level constant is identified by its own primitive values. */
  private int hashValue(@Nullable Object value) {
    if (value instanceof JSObject object && realm.unfrozenShapes.containsKey(object)) {
      return constantHashes.computeIfAbsent(
          object,
          _ -> listValues(object).stream().map(LocalsChecksum::hashPrimitive).toList().hashCode());
    }
    return hashPrimitive(value);
  }

  private static int hashPrimitive(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      case Number number -> Double.hashCode(number.doubleValue());
      case TruffleString text -> text.hashCodeUncached(TruffleString.Encoding.UTF_16);
      case Boolean _, BigInt _, String _ -> value.hashCode();
      case byte[] bytes -> Arrays.hashCode(bytes);
      case Constant constant -> constant == Constant.NULL ? 1 : 2;
      default -> value == Null.instance ? 1 : value == Values.UNDEFINED ? 2 : 3;
    };
  }

  private List<@Nullable Object> listValues(Object container) {
    List<@Nullable Object> values = new ArrayList<>();
    HOLDER_FIELDS.get(container.getClass()).forEach(field -> values.add(field.get(container)));
    switch (container) {
      case Object[] array -> values.addAll(Arrays.asList(array));
      case SimpleArrayList<?> list -> values.addAll(Arrays.asList(list.toArray()));
      case MaterializedFrame frame -> {
        values.addAll(Arrays.asList(frame.getArguments()));
        for (int slot = 0; slot < frame.getFrameDescriptor().getNumberOfSlots(); slot++) {
          values.add(frame.getTag(slot) == FrameSlotKind.Illegal.tag ? null : frame.getValue(slot));
        }
      }
      case Node node -> addNodeValues(node, values);
      case JSObject object -> addObjectValues(object, values);
      default -> {}
    }
    return values;
  }

  private void addObjectValues(JSObject object, List<@Nullable Object> values) {
    NodeView view = NodeView.findViewOfAnyHandler(object);
    if (view != null) {
      addNodeValues(view.node, values);
      return;
    } else if (object instanceof JSProxyObject proxy) {
      values.add(proxy.getProxyTarget());
      values.add(proxy.getProxyHandler());
      return;
    } else if (object instanceof JSModuleNamespaceObject) {
      return;
    } else if (object instanceof JSTypedArrayObject array) {
      values.add(hashBytes(array.getArrayBuffer(), array.getByteOffset(), array.getByteLength()));
      return;
    } else if (object instanceof JSArrayBufferObject buffer) {
      values.add(hashBytes(buffer, 0, buffer.getByteLength()));
    }
    References.addInternalValues(object, values);
    if (object instanceof JSFunctionObject) {
      // The built-in functions that continue an await or settle a promise.
      for (Property property : object.getShape().getPropertyListInternal(true)) {
        if (property.isHidden() && property.getKey() != JSObject.HIDDEN_PROTO) {
          Object value = JSDynamicObject.getOrNull(object, property.getKey());
          if (!(value instanceof Map)) {
            values.add(value);
          }
        }
      }
      return;
    } else if (object instanceof JSPromiseObject promise && Promises.isPending(promise)) {
      values.add(promise.getPromiseFulfillReactions());
      values.add(promise.getPromiseRejectReactions());
    } else if (object instanceof JSDateObject date) {
      values.add(date.getTimeMillis());
    }
    References.listPrivateFields(object)
        .forEach(key -> values.add(JSDynamicObject.getOrNull(object, key)));
    for (Object key : object.ownPropertyKeys()) {
      if (values.size() > MAX_VALUE_COUNT) {
        break;
      } else if (!(object instanceof JSErrorObject && JSError.STACK_NAME.equals(key))) {
        values.add(key);
        PropertyDescriptor property = object.getOwnProperty(key);
        values.add(
            property.hasValue()
                ? property.getValue()
                : new Object[] {property.getGet(), property.getSet()});
      }
    }
  }

  /** A view of a buffer that was detached or has shrunk has no contents. */
  private static int hashBytes(JSArrayBufferObject buffer, int offset, int length) {
    return buffer.isDetached() || length <= 0 || length > buffer.getByteLength() - offset
        ? 0
        : ByteBuffer.wrap(JSArrayBufferObject.getByteArray(buffer), offset, length).hashCode();
  }

  /** The deltas cover the contents of a saved node. */
  private static void addNodeValues(Node node, List<@Nullable Object> values) {
    values.add(node.getId());
    if (!node.isSaved()) {
      node.visitEntries(
          (key, _, value) -> {
            values.add(key);
            values.add(value);
            return value;
          });
    }
  }
}
