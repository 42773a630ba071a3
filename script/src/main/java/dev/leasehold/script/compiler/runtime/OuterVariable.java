package dev.leasehold.script.compiler.runtime;

import static java.util.Objects.requireNonNull;

import com.oracle.truffle.api.frame.Frame;
import com.oracle.truffle.api.frame.FrameDescriptor;
import com.oracle.truffle.api.frame.FrameSlotKind;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.nodes.access.ScopeFrameNode;
import com.oracle.truffle.js.runtime.JSFrameUtil;
import com.oracle.truffle.js.runtime.Strings;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import com.oracle.truffle.js.runtime.objects.ExportResolution;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.PropertyDescriptor;
import dev.leasehold.script.graal.Realm;
import dev.leasehold.script.graal.UrlVariable;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A variable outside the compiled functions: in a module, in a scope that top-level code created,
 * or in the global object.
 */
@SuppressWarnings("ReferenceEquality") // Frames have identity.
public final class OuterVariable {
  private final String name;

  /** Gives null if the variable is not initialized or does not exist. */
  private final Supplier<@Nullable Object> reader;

  private OuterVariable(String name, Supplier<@Nullable Object> reader) {
    this.name = name;
    this.reader = reader;
  }

  /** Returns the current value of a result of {@link #resolve}. */
  public static Object read(Object binding) {
    return binding instanceof OuterVariable variable ? variable.getValue() : binding;
  }

  private Object getValue() {
    return Variables.requireInitialized(reader.get(), name);
  }

  /**
   * Finds {@code name} in the scopes of {@code function}, once the realm is frozen. A constant is
   * represented by its value.
   *
   * @param isOptional whether an undeclared name gives {@code undefined}, as it does after {@code
   *     typeof}
   * @param mayBeAssigned if false, every initialized variable is a constant
   */
  public static Object resolve(
      Realm realm,
      JSFunctionObject function,
      String name,
      boolean isOptional,
      boolean mayBeAssigned) {
    TruffleString key = Strings.fromJavaString(name);
    for (Frame scope = function.getEnclosingFrame();
        scope != JSFrameUtil.NULL_MATERIALIZED_FRAME;
        scope = getParentScope(scope)) {
      Object binding = findBinding(scope, key);
      if (binding != null) {
        return !mayBeAssigned && binding instanceof OuterVariable variable
            ? Objects.requireNonNullElse(variable.reader.get(), binding)
            : binding;
      }
    }
    JSDynamicObject global = realm.jsRealm.getGlobalObject();
    PropertyDescriptor descriptor = global.getOwnProperty(key);
    if (descriptor != null && descriptor.isDataDescriptor()) {
      return descriptor.getValue();
    } else if (!isOptional && UrlVariable.appliesTo(realm, key)) {
      return new OuterVariable(name, () -> UrlVariable.readVariable(realm));
    }
    return new OuterVariable(
        name, () -> (isOptional || global.hasProperty(key)) ? JSObject.get(global, key) : null);
  }

  private static Frame getParentScope(Frame scope) {
    return (ScopeFrameNode.isBlockScopeFrame(scope)
            && scope.getObject(ScopeFrameNode.PARENT_SCOPE_SLOT_INDEX) instanceof Frame parent)
        ? parent
        : JSFrameUtil.getParentFrame(scope);
  }

  private static @Nullable Object findBinding(Frame scope, TruffleString key) {
    FrameDescriptor descriptor = scope.getFrameDescriptor();
    for (int slot = 0; slot < descriptor.getNumberOfSlots(); slot++) {
      // A hoisted slot belongs to an inner block, and no closure uses it.
      if (key.equals(descriptor.getSlotName(slot))
          && !JSFrameUtil.isHoistedFromBlock(descriptor, slot)) {
        return bindSlot(scope, slot, key.toString());
      }
    }
    return null;
  }

  private static Object bindSlot(Frame scope, int slot, String name) {
    Object value = readSlot(scope, slot);
    if (value instanceof ExportResolution export) {
      return export.isNamespace()
          ? export.getModule().getModuleNamespace(false)
          : requireNonNull(
              findBinding(export.getModule().getEnvironment(), export.getBindingName()));
    }
    // An interpreted function may assign any other variable, and restore it before the step ends.
    return (value != null && JSFrameUtil.isConst(scope.getFrameDescriptor(), slot))
        ? value
        : new OuterVariable(name, () -> readSlot(scope, slot));
  }

  private static @Nullable Object readSlot(Frame scope, int slot) {
    return scope.getTag(slot) == FrameSlotKind.Illegal.tag ? null : scope.getValue(slot);
  }
}
