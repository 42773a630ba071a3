package dev.leasehold.script.graal;

import com.oracle.truffle.api.exception.AbstractTruffleException;
import com.oracle.truffle.api.frame.FrameDescriptor;
import com.oracle.truffle.api.frame.VirtualFrame;
import com.oracle.truffle.api.instrumentation.Tag;
import com.oracle.truffle.js.nodes.JavaScriptNode;
import com.oracle.truffle.js.nodes.control.ResumableNode;
import com.oracle.truffle.js.nodes.control.YieldException;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Notices when a step enters a {@code catch} or {@code finally}, as a block or a promise callback,
 * that an earlier step has set up. Such code compensates for changes that are already saved, so its
 * own must be saved even if the step then throws.
 */
public final class CleanupTracker {
  private long stepNumber;
  private boolean hasEnteredCleanup;

  /** Wraps the methods of promises. {@code catch} calls {@code then}. */
  void define(Realm realm) {
    FunctionCode code =
        new FunctionCode() {
          @Override
          public Object call(
              Object function,
              Object thisValue,
              @Nullable Object first,
              @Nullable Object second,
              @Nullable Object third,
              Object @Nullable [] others) {
            enterCleanup(Closure.getCell(function, 0));
            Object callback = Closure.getCell(function, 1);
            return realm.getCode(callback).call(callback, thisValue, first, second, third, others);
          }
        };
    JSFunctionObject template = code.createFunction(realm, "", 1);
    FrameDescriptor descriptor = Closure.createDescriptor(code);
    UnaryOperator<Object> track =
        callback ->
            isScriptCallback(realm, callback)
                ? Closure.create(template, descriptor, new Object[] {getStepToken(), callback})
                : callback;
    Object prototype = realm.jsRealm.getPromisePrototype();
    realm.wrapFunction(
        prototype,
        "then",
        (builtIn, arguments) ->
            FunctionCode.INTERPRETED.call(
                builtIn,
                arguments.thisValue(),
                arguments.get(0),
                track.apply(arguments.get(1)),
                null,
                null));
    realm.wrapFunction(
        prototype,
        "finally",
        (builtIn, arguments) ->
            FunctionCode.INTERPRETED.call(
                builtIn, arguments.thisValue(), track.apply(arguments.get(0)), null, null, null));
  }

  /**
   * Excludes the functions with which built-ins such as {@code Promise.all} forward a rejection.
   */
  private static boolean isScriptCallback(Realm realm, Object value) {
    return value instanceof JSFunctionObject function
        ? !function.getFunctionData().isBuiltin()
            || function instanceof JSFunctionObject.Bound
            || realm.isShared(function)
        : Values.isFunction(value);
  }

  void beginStep() {
    stepNumber++;
    hasEnteredCleanup = false;
  }

  /** Identifies the running step. */
  public Object getStepToken() {
    return stepNumber;
  }

  /**
   * Takes the {@link #getStepToken} from when the {@code try} began or the callback was registered.
   */
  public void enterCleanup(Object setupToken) {
    hasEnteredCleanup |= (Long) setupToken != stepNumber;
  }

  public boolean hasEnteredCleanup() {
    return hasEnteredCleanup;
  }

  /** The block after {@code try} in the interpreter. Only one that can suspend is resumed. */
  final class ProtectedBlock extends JavaScriptNode implements ResumableNode.WithObjectState {
    @Child private JavaScriptNode body;
    private final boolean hasFinally;

    ProtectedBlock(JavaScriptNode body, boolean hasFinally) {
      this.body = body;
      this.hasFinally = hasFinally;
    }

    @Override
    public Object execute(VirtualFrame frame) {
      return body.execute(frame);
    }

    @Override
    public Object resume(VirtualFrame frame, int stateSlot) {
      Object token =
          getStateAndReset(frame, stateSlot) instanceof Long saved ? saved : getStepToken();
      boolean entersCleanup = hasFinally;
      try {
        return body.execute(frame);
      } catch (YieldException suspension) {
        setState(frame, stateSlot, token);
        entersCleanup = false;
        throw suspension;
      } catch (AbstractTruffleException | StackOverflowError error) {
        entersCleanup = true;
        throw error;
      } finally {
        if (entersCleanup) {
          enterCleanup(token);
        }
      }
    }

    @Override
    protected JavaScriptNode copyUninitialized(Set<Class<? extends Tag>> materializedTags) {
      return new ProtectedBlock(cloneUninitialized(body, materializedTags), hasFinally);
    }
  }
}
