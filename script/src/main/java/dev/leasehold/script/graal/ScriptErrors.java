package dev.leasehold.script.graal;

import com.oracle.truffle.api.RootCallTarget;
import com.oracle.truffle.api.source.SourceSection;
import com.oracle.truffle.js.runtime.GraalJSException;
import com.oracle.truffle.js.runtime.JSRealm;
import com.oracle.truffle.js.runtime.UserScriptException;
import com.oracle.truffle.js.runtime.builtins.JSError;
import com.oracle.truffle.js.runtime.builtins.JSErrorObject;
import com.oracle.truffle.js.runtime.builtins.JSFunction;
import com.oracle.truffle.js.runtime.builtins.JSFunctionObject;
import com.oracle.truffle.js.runtime.objects.JSDynamicObject;
import com.oracle.truffle.js.runtime.objects.JSObject;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds what a script threw, and where. */
public final class ScriptErrors {
  private static final int MAX_COMPILED_FRAME_COUNT = 10;

  /** The messages of GraalJS and of {@link SharedData} for a write to a frozen object. */
  private static final Pattern REFUSED_WRITE =
      Pattern.compile(
          "not a (writable|configurable) property|read.only property|not extensible|non-extensible|(frozen|sealed) array|Cannot (re)?define property|Cannot add property|module-level value");

  private ScriptErrors() {}

  /**
   * Returns a line of advice if {@code thrown} may be a refused write to module-level data, else an
   * empty string.
   */
  public static String adviseOnRefusedWrite(Realm realm, Object thrown, Object stackSource) {
    if (!(thrown instanceof JSErrorObject error
        && REFUSED_WRITE.matcher(String.valueOf(error.getException().getMessage())).find())) {
      return "";
    }
    List<Frame> frames = listFrames(stackSource);
    return frames.isEmpty()
        ? ""
        : "\nModule-level data is constant; "
            + realm.sources.describeRemedy(frames.getFirst().file);
  }

  /** Describes {@code thrown} without running a getter or other script code. Never empty. */
  public static String peekMessage(@Nullable Object thrown) {
    Object message =
        thrown instanceof JSObject error
            ? JSDynamicObject.getOrNull(error, JSError.MESSAGE)
            : thrown;
    String text = message == null ? null : Values.asString(message);
    return text == null || text.isEmpty() ? "An error without a message" : text;
  }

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
  public static String formatStack(Realm realm, Object thrown) {
    StringBuilder text = new StringBuilder();
    for (Frame frame : listFrames(thrown)) {
      text.append("\n    at ")
          .append(frame.function)
          .append(" (")
          .append(realm.sources.findOrigin(frame.file, frame.line))
          .append(')');
    }
    return text.toString();
  }

  /**
   * Returns {@code file:line} of a function's definition, or null if it is not in the world's
   * scripts.
   */
  public static @Nullable String findLocation(Object function) {
    return (function instanceof JSFunctionObject object
            && JSFunction.getCallTarget(object) instanceof RootCallTarget target)
        ? formatLocation(
            (Realm) object.getRealm().getEmbedderData(), target.getRootNode().getSourceSection())
        : null;
  }

  /** Returns {@code file:line}, or null if {@code section} is not in the world's scripts. */
  public static @Nullable String formatLocation(Realm realm, @Nullable SourceSection section) {
    return (section != null && ReleaseSources.isReleaseFile(section.getSource().getName()))
        ? realm.sources.findOrigin(section.getSource().getName(), section.getStartLine()).toString()
        : null;
  }

  /** An entry of a stack trace. */
  public record Frame(String function, String file, int line) {
    public Frame {
      function = function.isEmpty() || function.startsWith(":") ? "<anonymous>" : function;
    }
  }

  /**
   * The compiled functions that an exception has passed, attached to it as a suppressed exception.
   * They have no Truffle frames.
   */
  private static final class CompiledFrames extends Exception {
    private static final long serialVersionUID = 1;

    final transient List<Frame> frames = new ArrayList<>(2);
    transient @Nullable Frame lastDefinition;

    /** For each of {@link #frames}, the number of interpreted frames among its callers. */
    final transient List<Integer> callerCounts = new ArrayList<>(2);

    CompiledFrames() {
      super(null, null, false, false);
    }
  }

  /**
   * Records that {@code exception} was created in, or has reached, the compiled function at {@code
   * definition}.
   */
  @SuppressWarnings("ReferenceEquality") // Two functions may have one name and line.
  public static void addCompiledFrame(
      GraalJSException exception, Frame definition, int lineOffset) {
    // A module-level error is frozen, and must not carry information from one handler to another.
    if (!ReleaseSources.isReleaseFile(definition.file)
        || (exception.getErrorObjectLazy() instanceof JSErrorObject error
            && !error.isExtensible())) {
      return;
    }
    CompiledFrames compiled = findCompiledFrames(exception);
    if (compiled == null) {
      compiled = new CompiledFrames();
      exception.addSuppressed(compiled);
    }
    if (compiled.lastDefinition != definition
        && compiled.frames.size() < MAX_COMPILED_FRAME_COUNT) {
      compiled.lastDefinition = definition;
      // A refusal, like any thrown value that is not an Error, does not pay for walking the stack.
      compiled.callerCounts.add(
          exception instanceof UserScriptException
              ? 0
              : listInterpretedFrames(GraalJSException.getJSStackTrace(null)).size());
      compiled.frames.add(
          new Frame(definition.function, definition.file, definition.line + lineOffset));
    }
  }

  private static @Nullable CompiledFrames findCompiledFrames(GraalJSException exception) {
    for (Throwable suppressed : exception.getSuppressed()) {
      if (suppressed instanceof CompiledFrames compiled) {
        return compiled;
      }
    }
    return null;
  }

  /** Returns the value of {@code error.stack}. */
  static Object createStackProperty(JSRealm realm, JSDynamicObject error) {
    return Values.fromString(
        JSError.prepareStackNoCallback(realm, error, new GraalJSException.JSStackTraceElement[0])
            + formatStack((Realm) realm.getEmbedderData(), JSError.getException((JSObject) error)));
  }

  static List<Frame> listFrames(Object thrown) {
    Object cause = thrown instanceof JSErrorObject error ? JSError.getException(error) : thrown;
    if (!(cause instanceof GraalJSException exception)) {
      return List.of();
    }
    List<Frame> frames = listInterpretedFrames(exception.getJSStackTrace());
    CompiledFrames compiled = findCompiledFrames(exception);
    for (int index = 0; compiled != null && index < compiled.frames.size(); index++) {
      frames.add(
          Math.max(index, frames.size() - compiled.callerCounts.get(index)),
          compiled.frames.get(index));
    }
    return frames;
  }

  private static List<Frame> listInterpretedFrames(
      GraalJSException.JSStackTraceElement[] elements) {
    List<Frame> frames = new ArrayList<>();
    for (GraalJSException.JSStackTraceElement element : elements) {
      String file = String.valueOf(element.getFileName());
      if (ReleaseSources.isReleaseFile(file) && !Realm.isCompiled(element.getFunction())) {
        frames.add(
            new Frame(String.valueOf(element.getFunctionName()), file, element.getLineNumber()));
      }
    }
    return frames;
  }
}
