package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.graal.PropertyKey;
import dev.leasehold.script.graal.ScriptErrors;
import dev.leasehold.script.graal.ScriptJson;
import dev.leasehold.script.graal.Values;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Converts between thrown script values and {@link Failure}. */
final class Failures {
  private static final int MAX_COMBINED_MESSAGE_LENGTH = 1 << 20;
  static final int MAX_DETAILS_BYTES = 1 << 20;
  private static final int MAX_CHAINED_MESSAGE_LENGTH = 1500;
  private static final PropertyKey MESSAGE = new PropertyKey("message");
  private static final PropertyKey REASON = new PropertyKey("reason");
  private static final PropertyKey DETAILS = new PropertyKey("details");

  private final ScriptJson json;
  private final Object createCallError;
  private final Object getCallErrorCode;
  private final Object formatValue;
  private final Object decodeThrownValue;

  Failures(ScriptJson json, Object runtimeExports) {
    this.json = json;
    decodeThrownValue = Values.getProperty(runtimeExports, new PropertyKey("decodeThrownValue"));
    createCallError = Values.getProperty(runtimeExports, new PropertyKey("createCallError"));
    getCallErrorCode = Values.getProperty(runtimeExports, new PropertyKey("getCallErrorCode"));
    formatValue = Values.getProperty(runtimeExports, new PropertyKey("formatValue"));
  }

  Object toScriptValue(Failure failure) {
    byte[] details = failure.details();
    return Values.callFunction(
        createCallError,
        Values.UNDEFINED,
        Values.fromString(failure.code().getWireName()),
        Values.fromString(failure.message()),
        Values.fromString(failure.reason()),
        details == null ? Values.UNDEFINED : json.parse(details),
        failure.isAfterSuspension());
  }

  /** Returns an exception that throws one of the runtime's refusals in the script. */
  RuntimeException createRefusal(String reason, String message, Object details) {
    return Values.createThrow(
        Values.callFunction(
            createCallError,
            Values.UNDEFINED,
            Values.fromString(ErrorCode.REFUSED.getWireName()),
            Values.fromString(message),
            Values.fromString(reason),
            details));
  }

  boolean isCallError(Object thrown) {
    return findErrorCode(thrown) != null;
  }

  private @Nullable String findErrorCode(Object thrown) {
    return Values.asString(Values.callFunction(getCallErrorCode, Values.UNDEFINED, thrown));
  }

  /**
   * A refusal passes up a call chain unchanged. Anything else, a callee's {@code not_found} too, is
   * a script error.
   */
  Failure toFailure(Step step, Object thrown, Object stackSource) {
    String code = findErrorCode(thrown);
    if (ErrorCode.REFUSED.getWireName().equals(code)) {
      Object details = Values.getProperty(thrown, DETAILS);
      return new Failure(
          ErrorCode.REFUSED,
          formatValue(Values.getProperty(thrown, MESSAGE)),
          formatValue(Values.getProperty(thrown, REASON)),
          Values.isAbsent(details) ? null : step.stringify("details", details, MAX_DETAILS_BYTES));
    }
    String stack = ScriptErrors.formatStack(step.release.realm, stackSource);
    // A callee's error keeps its message, and gets one frame from each caller.
    String message = formatValue(code == null ? thrown : Values.getProperty(thrown, MESSAGE));
    if (code != null && message.length() > MAX_CHAINED_MESSAGE_LENGTH) {
      return Failure.createScriptError(message);
    }
    return Failure.createScriptError(
        message
            + (stack.isEmpty() ? step.describeLocation() : stack)
            + ScriptErrors.adviseOnRefusedWrite(step.release.realm, thrown, stackSource));
  }

  /**
   * Returns the first of {@code causes}. If there are more, its message lists all, with details.
   */
  static Failure combineFailures(List<Failure> causes) {
    if (causes.size() == 1) {
      return causes.getFirst();
    }
    StringJoiner lines = new StringJoiner("\n");
    int index = 0;
    for (; index < causes.size() && lines.length() < MAX_COMBINED_MESSAGE_LENGTH; index++) {
      Failure cause = causes.get(index);
      byte[] details = cause.details();
      lines.add(cause.message() + (details == null ? "" : " " + new String(details, UTF_8)));
    }
    if (index < causes.size()) {
      lines.add("and " + (causes.size() - index) + " more errors");
    }
    Failure first = causes.getFirst();
    return new Failure(first.code(), lines.toString(), first.reason(), first.details());
  }

  /** Copies an error of a {@code StoredRerun}. */
  Object decodeThrownValue(GraalRelease release, String text) {
    return Values.callFunction(
        decodeThrownValue, Values.UNDEFINED, Values.fromString(text), listFunctions(release));
  }

  private static Object listFunctions(GraalRelease release) {
    return release.realm.createArray(release.sharedData.getFunctions().toArray());
  }

  String formatValue(Object value) {
    return HostAccess.truncateMessage(
        Values.callFunction(formatValue, Values.UNDEFINED, value).toString());
  }
}
