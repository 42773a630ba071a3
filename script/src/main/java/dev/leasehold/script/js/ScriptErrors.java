package dev.leasehold.script.js;

import com.oracle.truffle.api.source.SourceSection;
import com.oracle.truffle.js.runtime.GraalJSException;
import com.oracle.truffle.js.runtime.builtins.JSError;
import com.oracle.truffle.js.runtime.builtins.JSErrorObject;
import com.oracle.truffle.js.runtime.builtins.JSFunction;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds what a script threw, and where. */
public final class ScriptErrors {
  private ScriptErrors() {}

  /** Returns the thrown script value, or null if {@code exception} did not come from a script. */
  public static @Nullable Object getThrownValue(Throwable exception) {
    return exception instanceof GraalJSException scriptException
        ? scriptException.getErrorObject()
        : null;
  }

  /**
   * Returns the frames in the world's scripts, one per line, of an {@code Error} object or a Java
   * exception.
   */
  public static String formatStack(Object thrown) {
    StringBuilder text = new StringBuilder();
    for (Frame frame : listFrames(thrown)) {
      text.append("\n    at ")
          .append(frame.function)
          .append(" (")
          .append(frame.file)
          .append(':')
          .append(frame.line)
          .append(')');
    }
    return text.toString();
  }

  /**
   * Returns {@code file:line} of a function's definition, or null if it is not in the world's
   * scripts.
   */
  public static @Nullable String findLocation(Object function) {
    return function instanceof JSFunctionObject object
            && JSFunction.getCallTarget(object)
                instanceof com.oracle.truffle.api.RootCallTarget target
        ? formatLocation(target.getRootNode().getSourceSection())
        : null;
  }

  static @Nullable String formatLocation(@Nullable SourceSection section) {
    return section != null
            && section.getSource().getName().startsWith(ModuleLoader.SCRIPT_DIRECTORY)
        ? section.getSource().getName() + ":" + section.getStartLine()
        : null;
  }

  record Frame(String function, String file, int line) {}

  static List<Frame> listFrames(Object thrown) {
    List<Frame> frames = new ArrayList<>();
    Object cause = thrown instanceof JSErrorObject error ? JSError.getException(error) : thrown;
    if (cause instanceof GraalJSException exception) {
      for (GraalJSException.JSStackTraceElement element : exception.getJSStackTrace()) {
        String file = String.valueOf(element.getFileName());
        if (file.startsWith(ModuleLoader.SCRIPT_DIRECTORY)) {
          String function = String.valueOf(element.getFunctionName());
          frames.add(
              new Frame(
                  function.isEmpty() || function.startsWith(":") ? "<anonymous>" : function,
                  file,
                  element.getLineNumber()));
        }
      }
    }
    return frames;
  }
}
