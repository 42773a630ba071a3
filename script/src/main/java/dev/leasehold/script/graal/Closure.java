package dev.leasehold.script.graal;

import com.oracle.truffle.api.Truffle;
import com.oracle.truffle.api.frame.FrameDescriptor;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import org.jspecify.annotations.Nullable;

/**
 * Function objects that compiled code creates. GraalJS allows no subclass of its function objects,
 * so the enclosing frame holds the data: its arguments are the captured variables, and its
 * descriptor refers to the code.
 */
public final class Closure {
  private Closure() {}

  public static FrameDescriptor createDescriptor(FunctionCode code) {
    return FrameDescriptor.newBuilder(0).info(code).build();
  }

  /** Copies {@code template}, whose properties must all be constants of its shape. */
  public static Object create(
      JSFunctionObject template, FrameDescriptor descriptor, Object[] cells) {
    return JSFunctionObject.create(
        template.getShape(),
        template.getPrototypeOf(),
        template.getFunctionData(),
        Truffle.getRuntime().createMaterializedFrame(cells, descriptor),
        template.getRealm(),
        template.getClassPrototype());
  }

  public static Object getCell(Object function, int index) {
    return ((JSFunctionObject) function).getEnclosingFrame().getArguments()[index];
  }

  /** Returns null unless compiled code has created {@code function}. */
  static @Nullable FunctionCode findCode(JSFunctionObject function) {
    return function.getEnclosingFrame().getFrameDescriptor().getInfo() instanceof FunctionCode code
        ? code
        : null;
  }
}
