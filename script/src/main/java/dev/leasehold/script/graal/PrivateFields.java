package dev.leasehold.script.graal;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/** Access to the fields of GraalJS and Truffle that have no accessor. */
public final class PrivateFields {
  private PrivateFields() {}

  public static VarHandle findField(Class<?> owner, String name) {
    try {
      return MethodHandles.privateLookupIn(owner, MethodHandles.lookup())
          .unreflectVarHandle(owner.getDeclaredField(name));
    } catch (ReflectiveOperationException error) {
      throw new IllegalStateException(
          "This version of GraalJS has no " + owner.getSimpleName() + "." + name, error);
    }
  }
}
