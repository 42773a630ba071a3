package dev.leasehold.script.graal;

import com.oracle.truffle.api.frame.FrameDescriptor;
import com.oracle.truffle.api.frame.MaterializedFrame;
import com.oracle.truffle.api.object.HiddenKey;
import com.oracle.truffle.api.object.Property;
import com.oracle.truffle.api.object.Shape;
import com.oracle.truffle.js.runtime.JSFrameUtil;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.builtins.JSArrayBufferObject;
import com.oracle.truffle.js.runtime.builtins.JSAsyncGeneratorObject;
import com.oracle.truffle.js.runtime.builtins.JSDateObject;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import com.oracle.truffle.js.runtime.builtins.JSGeneratorObject;
import com.oracle.truffle.js.runtime.builtins.JSMapObject;
import com.oracle.truffle.js.runtime.builtins.JSModuleNamespaceObject;
import com.oracle.truffle.js.runtime.builtins.JSPromise;
import com.oracle.truffle.js.runtime.builtins.JSPromiseObject;
import com.oracle.truffle.js.runtime.builtins.JSProxyObject;
import com.oracle.truffle.js.runtime.builtins.JSRegExp;
import com.oracle.truffle.js.runtime.builtins.JSRegExpObject;
import com.oracle.truffle.js.runtime.builtins.JSSetObject;
import com.oracle.truffle.js.runtime.builtins.JSTypedArrayObject;
import com.oracle.truffle.js.runtime.builtins.JSWeakMapObject;
import com.oracle.truffle.js.runtime.builtins.JSWeakSetObject;
import com.oracle.truffle.js.runtime.objects.JSAttributes;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSObjectUtil;
import com.oracle.truffle.js.runtime.objects.JSOrdinaryObject;
import com.oracle.truffle.js.runtime.objects.Null;
import dev.leasehold.script.state.InvalidValueException;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the data that all objects in a realm share constant: a change to it would be neither saved
 * nor undone, and would leak between objects. Objects are frozen. Variables, private fields and the
 * bytes of typed arrays cannot be frozen, so those that a script could change are compared after
 * each step. {@link MutableData} is exempt.
 */
@SuppressWarnings("ReferenceEquality") // Nodes and script values have identity.
public final class SharedData {
  static final String GLOBAL_PREFIX = "globalThis.";
  private static final VarHandle BUFFER_BYTES =
      PrivateFields.findField(JSArrayBufferObject.Heap.class, "byteArray");
  private static final Pattern MUTATOR = Pattern.compile("set.*|add|delete|clear|getOrInsert.*");

  private final Realm realm;
  private final List<JSFunctionObject> functions = new ArrayList<>();
  private final Set<Object> mutableValues;
  private final ArrayDeque<Visit> queue = new ArrayDeque<>();
  private final List<Buffer> buffers = new ArrayList<>();
  private final List<Variable> variables = new ArrayList<>();

  /** Regular expressions with the g or y flag, which need a writable {@code lastIndex}. */
  private final List<JSObject> statefulPatterns = new ArrayList<>();

  @Nullable UnfreezableValue unfreezableValue;

  /**
   * The module-level variable through which a value was found, and the module whose code owns it.
   */
  private record Origin(String variable, String path) {}

  private record Visit(Object value, Origin origin) {}

  private record Buffer(
      Origin origin, JSArrayBufferObject object, byte[] bytes, byte[] originalBytes) {}

  private record Variable(
      Origin origin, Object value, Supplier<Object> getter, Consumer<Object> setter) {}

  /** A module's variable refers to a value that cannot be made constant. */
  record UnfreezableValue(String variable, String path, Object value) {}

  /**
   * The search skips {@code moduleScopes}, so that each variable is reported under its own module.
   */
  SharedData(Realm realm, Collection<MaterializedFrame> moduleScopes, Set<Object> mutableValues) {
    this.realm = realm;
    this.mutableValues = mutableValues;
    realm.sharedValues.addAll(moduleScopes);
    JSDynamicObject global = realm.jsRealm.getGlobalObject();
    for (Object key : global.ownPropertyKeys()) {
      enqueueValue(
          global.getOwnProperty(key).getValue(),
          new Origin(GLOBAL_PREFIX + key, ModuleLoader.RUNTIME_MODULE));
    }
    enqueueValue(global, new Origin("globalThis", ModuleLoader.RUNTIME_MODULE));
  }

  /** Returns every function that top-level code has left reachable, except bound functions. */
  public List<JSFunctionObject> getFunctions() {
    return functions;
  }

  /** Restores what a step has changed. Returns the error for such a change, or null. */
  public @Nullable InvalidValueException restore() {
    Origin assigned = null;
    // Compiled code assigns neither module-level variables nor private fields.
    for (int index = 0; realm.hasInterpreted && index < variables.size(); index++) {
      Variable variable = variables.get(index);
      Object current = variable.getter.get();
      if (current != variable.value && !JSRuntime.isSameValue(current, variable.value)) {
        variable.setter.accept(variable.value);
        assigned = variable.origin;
      }
    }
    for (int index = 0; index < buffers.size(); index++) {
      Buffer buffer = buffers.get(index);
      if (buffer.object.isDetached() || !Arrays.equals(buffer.bytes, buffer.originalBytes)) {
        BUFFER_BYTES.set(buffer.object, buffer.bytes);
        System.arraycopy(buffer.originalBytes, 0, buffer.bytes, 0, buffer.bytes.length);
        assigned = buffer.origin;
      }
    }
    for (int index = 0; index < statefulPatterns.size(); index++) {
      JSObject.set(statefulPatterns.get(index), JSRegExp.LAST_INDEX, 0);
    }
    return assigned == null
        ? null
        : new InvalidValueException(
                "is a module-level variable, which a turn must not change; "
                    + realm.sources.describeRemedy(assigned.path))
            .prependPath(assigned.variable);
  }

  /**
   * Returns the {@code lastIndex} of each shared regular expression, which {@link #restore} resets.
   */
  public List<Object> listPatternIndexes() {
    return statefulPatterns.isEmpty()
        ? List.of()
        : statefulPatterns.stream()
            .map(pattern -> JSObject.get(pattern, JSRegExp.LAST_INDEX))
            .toList();
  }

  /** Takes an empty list, or a result of {@link #listPatternIndexes}. */
  public void setPatternIndexes(List<Object> lastIndexes) {
    for (int index = 0; index < lastIndexes.size(); index++) {
      JSObject.set(statefulPatterns.get(index), JSRegExp.LAST_INDEX, lastIndexes.get(index));
    }
  }

  void freezeModule(String path, MaterializedFrame scope, Object importMeta) {
    enqueueValue(importMeta, new Origin("import.meta", path));
    watchVariables(scope, path);
    for (int slot = 0; slot < scope.getFrameDescriptor().getNumberOfSlots(); slot++) {
      enqueueValue(
          References.readSlot(scope, slot),
          new Origin(String.valueOf(scope.getFrameDescriptor().getSlotName(slot)), path));
    }
    for (Visit visit = queue.poll(); visit != null; visit = queue.poll()) {
      String definingPath = References.findDefiningPath(visit.value);
      visitValue(
          visit.value,
          definingPath == null ? visit.origin : new Origin(visit.origin.variable, definingPath));
    }
  }

  private void enqueueValue(@Nullable Object value, Origin origin) {
    if (value != null && References.isObjectOrScope(value) && realm.sharedValues.add(value)) {
      realm.weakEntries.addSharedValue(value);
      queue.add(new Visit(value, origin));
    }
  }

  private void visitValue(Object value, Origin origin) {
    References.listTargets(value).forEach(target -> enqueueValue(target, origin));
    if (value instanceof JSFunctionObject function && !(value instanceof JSFunctionObject.Bound)) {
      functions.add(function);
    }
    if (value instanceof MaterializedFrame scope) {
      watchVariables(scope, origin.path);
    } else if (value instanceof JSRegExpObject pattern
        && JSObject.get(pattern, JSRegExp.FLAGS).toString().matches(".*[gy].*")) {
      statefulPatterns.add(pattern);
      pattern.setIntegrityLevel(false, true);
    } else if (!mutableValues.contains(value)) {
      freezeObject((JSObject) value, origin);
    }
  }

  private void watchVariables(MaterializedFrame scope, String path) {
    if (mutableValues.contains(scope) || !ReleaseSources.isReleaseFile(path)) {
      return;
    }
    FrameDescriptor descriptor = scope.getFrameDescriptor();
    IntStream.range(0, descriptor.getNumberOfSlots())
        .filter(
            slot ->
                !JSFrameUtil.isInternal(descriptor, slot)
                    && !JSFrameUtil.isConst(descriptor, slot)
                    && !JSFrameUtil.isImportBinding(descriptor, slot)
                    && References.readSlot(scope, slot) != null)
        .forEach(
            slot ->
                variables.add(
                    new Variable(
                        new Origin(String.valueOf(descriptor.getSlotName(slot)), path),
                        scope.getValue(slot),
                        () -> scope.getValue(slot),
                        original -> scope.setObject(slot, original))));
  }

  private void freezeObject(JSObject object, Origin origin) {
    Shape unfrozenShape = object.getShape();
    switch (object) {
      case JSModuleNamespaceObject _, JSProxyObject _ -> {
        return;
      }
      case JSMapObject _, JSSetObject _, JSWeakMapObject _, JSWeakSetObject _, JSDateObject _ ->
          disableMutators(object, origin.variable);
      case JSArrayBufferObject buffer when !buffer.isDetached() && buffer.isFixedLength() -> {
        byte[] bytes = JSArrayBufferObject.getByteArray(buffer);
        buffers.add(new Buffer(origin, buffer, bytes, bytes.clone()));
      }
      case JSPromiseObject promise when !JSPromise.isPending(promise) -> {}
      case JSArrayBufferObject _,
          JSPromiseObject _,
          JSGeneratorObject _,
          JSAsyncGeneratorObject _ ->
          unfreezableValue = new UnfreezableValue(origin.variable, origin.path, object);
      default -> {
        if (!(object instanceof JSOrdinaryObject)
            && JSRuntime.isPrototypeOf(object, realm.jsRealm.getIteratorPrototype())) {
          unfreezableValue = new UnfreezableValue(origin.variable, origin.path, object);
        }
      }
    }
    for (HiddenKey key : References.listPrivateFields(object)) {
      variables.add(
          new Variable(
              new Origin(key.getName(), origin.path),
              JSDynamicObject.getOrNull(object, key),
              () -> JSDynamicObject.getOrNull(object, key),
              original -> JSObjectUtil.putHiddenProperty(object, key, original)));
    }
    if (object instanceof JSTypedArrayObject) {
      // Its elements cannot be frozen, but its other properties can.
      for (Property property : unfrozenShape.getPropertyList()) {
        JSDynamicObject.setPropertyFlags(
            object,
            property.getKey(),
            property.getFlags() | JSAttributes.NOT_CONFIGURABLE | JSAttributes.NOT_WRITABLE);
      }
      object.preventExtensions(true);
    } else {
      realm.unfrozenShapes.put(object, unfrozenShape);
      object.setIntegrityLevel(true, true);
    }
  }

  /**
   * Returns whether {@code collection} is weak and {@code key} belongs to the running handler. No
   * other handler can reach such an entry, so a shared collection may have it. Compilers store
   * private fields this way.
   */
  static boolean isHandlerEntry(Realm realm, Object collection, Object key) {
    return (collection instanceof JSWeakMapObject || collection instanceof JSWeakSetObject)
        && key instanceof JSObject object
        && !realm.sharedValues.contains(key)
        // The strings of a tagged template, and a module namespace, can be created after loading.
        && (object instanceof JSOrdinaryObject || object.isExtensible());
  }

  /** Shadows the methods that change internal slots, which freezing does not cover. */
  private void disableMutators(JSObject object, String variable) {
    for (JSDynamicObject prototype = object.getPrototypeOf();
        prototype != Null.instance;
        prototype = prototype.getPrototypeOf()) {
      for (Object key : prototype.getOwnPropertyKeys(true, false)) {
        if (MUTATOR.matcher(key.toString()).matches()) {
          realm.defineFunction(
              object,
              key.toString(),
              arguments -> {
                if (isHandlerEntry(realm, arguments.thisValue(), arguments.get(0))) {
                  return arguments.passTo(JSObject.get(object.getPrototypeOf(), key));
                }
                throw Values.createTypeError(
                    "The module-level value " + variable + " is read-only");
              });
        }
      }
    }
  }
}
