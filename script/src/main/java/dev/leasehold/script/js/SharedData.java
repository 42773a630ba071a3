package dev.leasehold.script.js;

import com.oracle.truffle.api.frame.FrameDescriptor;
import com.oracle.truffle.api.frame.FrameSlotKind;
import com.oracle.truffle.api.frame.MaterializedFrame;
import com.oracle.truffle.api.object.HiddenKey;
import com.oracle.truffle.api.object.Property;
import com.oracle.truffle.js.runtime.JSFrameUtil;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.builtins.JSArrayBufferObject;
import com.oracle.truffle.js.runtime.builtins.JSAsyncGeneratorObject;
import com.oracle.truffle.js.runtime.builtins.JSDataViewObject;
import com.oracle.truffle.js.runtime.builtins.JSDateObject;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import com.oracle.truffle.js.runtime.builtins.JSGeneratorObject;
import com.oracle.truffle.js.runtime.builtins.JSIteratorObject;
import com.oracle.truffle.js.runtime.builtins.JSMapObject;
import com.oracle.truffle.js.runtime.builtins.JSModuleNamespaceObject;
import com.oracle.truffle.js.runtime.builtins.JSPromiseObject;
import com.oracle.truffle.js.runtime.builtins.JSProxyObject;
import com.oracle.truffle.js.runtime.builtins.JSRegExp;
import com.oracle.truffle.js.runtime.builtins.JSRegExpObject;
import com.oracle.truffle.js.runtime.builtins.JSSetObject;
import com.oracle.truffle.js.runtime.builtins.JSTypedArrayObject;
import com.oracle.truffle.js.runtime.builtins.JSWeakMapObject;
import com.oracle.truffle.js.runtime.builtins.JSWeakSetObject;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.JSObjectUtil;
import com.oracle.truffle.js.runtime.objects.JSOrdinaryObject;
import com.oracle.truffle.js.runtime.objects.Null;
import com.oracle.truffle.js.runtime.objects.PropertyDescriptor;
import com.oracle.truffle.js.runtime.objects.Undefined;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the data that all objects in a realm share constant: a change to it would be neither saved
 * nor undone, and would leak between objects. Objects are frozen. Variables and private fields
 * cannot be frozen, so those that a script could assign are compared after each step.
 */
@SuppressWarnings("ReferenceEquality") // Nodes and script values have identity.
public final class SharedData {
  private static final Pattern MUTATOR = Pattern.compile("set.*|add|delete|clear|getOrInsert.*");

  private final Realm realm;
  private final List<JSFunctionObject> functions = new ArrayList<>();
  private final ArrayDeque<Object> queue = new ArrayDeque<>();
  private final List<Variable> variables = new ArrayList<>();

  /** Regular expressions with the g or y flag, which need a writable {@code lastIndex}. */
  private final List<JSObject> statefulPatterns = new ArrayList<>();

  private record Variable(
      String name, Object value, Supplier<Object> getter, Consumer<Object> setter) {}

  /** A module's variable refers to a value that cannot be made constant. */
  static final class MutableValueException extends RuntimeException {
    private static final long serialVersionUID = 1;
    final String variable;

    MutableValueException(String variable, Object value) {
      super(
          "The module-level variable "
              + variable
              + " holds "
              + Values.describe(value)
              + ", which cannot be frozen; create it inside a function");
      this.variable = variable;
    }
  }

  SharedData(Realm realm) {
    this.realm = realm;
    enqueueValue(realm.jsRealm.getGlobalObject());
  }

  /** Returns every function that top-level code has left reachable, except bound functions. */
  public List<JSFunctionObject> getFunctions() {
    return functions;
  }

  /** Restores what a step has changed. Returns the name of a variable that it assigned, or null. */
  public @Nullable String restore() {
    String assigned = null;
    // Compiled code assigns neither module-level variables nor private fields.
    for (int index = 0; realm.hasInterpreted && index < variables.size(); index++) {
      Variable variable = variables.get(index);
      Object current = variable.getter.get();
      if (current != variable.value && !JSRuntime.isSameValue(current, variable.value)) {
        variable.setter.accept(variable.value);
        assigned = variable.name;
      }
    }
    for (int index = 0; index < statefulPatterns.size(); index++) {
      JSObject.set(statefulPatterns.get(index), JSRegExp.LAST_INDEX, 0);
    }
    return assigned;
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

  /**
   * Excludes a module's scope from the search, so that its variables are reported under its own
   * path.
   */
  void excludeScope(MaterializedFrame scope) {
    realm.sharedValues.add(scope);
  }

  void freezeModule(MaterializedFrame scope, boolean watchVariables) {
    for (int slot = 0; slot < scope.getFrameDescriptor().getNumberOfSlots(); slot++) {
      visitSlot(scope, slot, watchVariables);
      String variable = String.valueOf(scope.getFrameDescriptor().getSlotName(slot));
      for (Object value = queue.poll(); value != null; value = queue.poll()) {
        if (value instanceof MaterializedFrame frame) {
          visitClosureScope(frame, watchVariables);
        } else {
          freezeObject((JSObject) value, variable);
        }
      }
    }
  }

  void enqueueValue(@Nullable Object value) {
    if ((value instanceof JSObject || value instanceof MaterializedFrame)
        && realm.sharedValues.add(value)) {
      queue.add(value);
    }
  }

  private void visitClosureScope(MaterializedFrame scope, boolean watchVariables) {
    for (int slot = 0; slot < scope.getFrameDescriptor().getNumberOfSlots(); slot++) {
      visitSlot(scope, slot, watchVariables);
    }
    for (Object argument : scope.getArguments()) {
      enqueueValue(argument);
    }
  }

  private void visitSlot(MaterializedFrame scope, int slot, boolean watchVariable) {
    FrameDescriptor descriptor = scope.getFrameDescriptor();
    Object value = scope.getTag(slot) == FrameSlotKind.Illegal.tag ? null : scope.getValue(slot);
    boolean isInternal = JSFrameUtil.isInternal(descriptor, slot);
    String name = String.valueOf(descriptor.getSlotName(slot));
    if (!isInternal
        || value instanceof MaterializedFrame
        || value instanceof JSOrdinaryObject
        || value instanceof JSFunctionObject
        || name.equals("*default*")) {
      enqueueValue(value);
    }
    boolean isAssignable =
        !isInternal
            && !JSFrameUtil.isConst(descriptor, slot)
            && !JSFrameUtil.isImportBinding(descriptor, slot);
    if (watchVariable && isAssignable && value != null) {
      variables.add(
          new Variable(
              name,
              value,
              () -> scope.getValue(slot),
              original -> scope.setObject(slot, original)));
    }
  }

  private void freezeObject(JSObject object, String variable) {
    switch (object) {
      case JSModuleNamespaceObject _ -> {
        return;
      }
      case JSFunctionObject.Bound bound -> {
        enqueueValue(bound.getBoundTargetFunction());
        enqueueValue(bound.getBoundThis());
        Arrays.stream(bound.getBoundArguments()).forEach(this::enqueueValue);
      }
      case JSFunctionObject function -> {
        functions.add(function);
        enqueueValue(function.getEnclosingFrame());
        enqueueValue(function.getLexicalThis());
      }
      case JSMapObject _, JSSetObject _ -> {
        Object arrayFrom =
            JSObject.get(realm.jsRealm.getArrayConstructor(), Strings.constant("from"));
        enqueueValue(Values.callFunction(arrayFrom, Undefined.instance, object));
        disableMutators(object, variable);
      }
      case JSDateObject _ -> disableMutators(object, variable);
      case JSTypedArrayObject _,
          JSArrayBufferObject _,
          JSDataViewObject _,
          JSWeakMapObject _,
          JSWeakSetObject _,
          JSProxyObject _,
          JSPromiseObject _,
          JSGeneratorObject _,
          JSAsyncGeneratorObject _,
          JSIteratorObject _ ->
          throw new MutableValueException(variable, object);
      default -> {}
    }
    visitProperties(object);
    if (object instanceof JSRegExpObject
        && JSObject.get(object, JSRegExp.FLAGS).toString().matches(".*[gy].*")) {
      statefulPatterns.add(object);
      object.setIntegrityLevel(false, true);
    } else {
      object.setIntegrityLevel(true, true);
    }
  }

  private void visitProperties(JSObject object) {
    for (Object key : object.ownPropertyKeys()) {
      PropertyDescriptor descriptor = object.getOwnProperty(key);
      enqueueValue(descriptor.getValue());
      enqueueValue(descriptor.getGet());
      enqueueValue(descriptor.getSet());
    }
    enqueueValue(object.getPrototypeOf());
    for (Property property : object.getShape().getPropertyListInternal(true)) {
      if (property.getKey() instanceof HiddenKey key && key.getName().startsWith("#")) {
        Object value = JSDynamicObject.getOrNull(object, key);
        enqueueValue(value);
        variables.add(
            new Variable(
                key.getName(),
                value,
                () -> JSDynamicObject.getOrNull(object, key),
                original -> JSObjectUtil.putHiddenProperty(object, key, original)));
      }
    }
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
              _ -> {
                throw Values.createTypeError(
                    "The module-level value "
                        + variable
                        + " is read-only; keep data that changes in ctx.state");
              });
        }
      }
    }
  }
}
