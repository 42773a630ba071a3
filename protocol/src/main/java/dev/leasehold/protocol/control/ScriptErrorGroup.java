package dev.leasehold.protocol.control;

/** The script errors that have the same {@link Key}. */
public record ScriptErrorGroup(ScriptLogEntry latest, long firstTimeMillis, long count) {
  private static final String STACK_FRAME_PREFIX = "\n    at ";

  /**
   * The origin of an error.
   *
   * @param location the stack trace, without the message before it, which often contains an ID or
   *     another value; the whole message if it has no stack trace
   */
  public record Key(String typeName, String method, int release, String location) {}

  public Key computeKey() {
    String objectId = latest.objectId();
    String message = latest.message();
    return new Key(
        objectId.substring(0, Math.max(0, objectId.indexOf('/'))),
        latest.method(),
        latest.release(),
        message.substring(Math.max(0, message.indexOf(STACK_FRAME_PREFIX))));
  }

  public ScriptErrorGroup mergeWith(ScriptErrorGroup other) {
    return new ScriptErrorGroup(
        latest.timeMillis() > other.latest.timeMillis() ? latest : other.latest,
        Math.min(firstTimeMillis, other.firstTimeMillis),
        count + other.count);
  }
}
