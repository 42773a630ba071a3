package dev.leasehold.script.js;

import com.oracle.truffle.api.CompilerDirectives.TruffleBoundary;
import com.oracle.truffle.api.frame.VirtualFrame;
import com.oracle.truffle.js.runtime.JSArguments;
import com.oracle.truffle.js.runtime.JSContext;
import com.oracle.truffle.js.runtime.JavaScriptRootNode;
import com.oracle.truffle.js.runtime.objects.Undefined;

/** A JavaScript function that is written in Java. */
public final class NativeFunction extends JavaScriptRootNode {
  /** Returns a script value. */
  @FunctionalInterface
  public interface Body {
    Object call(Arguments arguments);
  }

  /** The arguments of one call, in GraalJS's layout. */
  public record Arguments(Object[] values) {
    public Object getThis() {
      return JSArguments.getThisObject(values);
    }

    public int size() {
      return JSArguments.getUserArgumentCount(values);
    }

    public Object get(int index) {
      return index < size() ? JSArguments.getUserArgument(values, index) : Undefined.instance;
    }
  }

  private final Body body;

  NativeFunction(JSContext context, Body body) {
    super(context.getLanguage());
    this.body = body;
  }

  @Override
  public Object execute(VirtualFrame frame) {
    return callBody(frame.getArguments());
  }

  @TruffleBoundary
  private Object callBody(Object[] values) {
    return body.call(new Arguments(values));
  }
}
