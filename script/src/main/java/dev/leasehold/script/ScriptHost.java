package dev.leasehold.script;

import dev.leasehold.protocol.index.IndexQuery;
import dev.leasehold.protocol.object.ObjectEvent;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The worker's side of {@code ctx}, for one object.
 *
 * <p>Getters are called during a step. Effects are called only after the step has succeeded, in the
 * script's order and before the {@link ScriptInstance} method returns, so the host needs no undo.
 * The host must not start another step from inside these methods. Replay calls nothing but {@link
 * #getRelease}.
 *
 * <p>Object IDs are syntactically valid. Byte arrays are UTF-8 JSON within the size limit, and must
 * not be modified. An operation is named by {@code (handlerId, operationIndex)}, which is unique
 * for the life of the object, and is completed with {@link ScriptInstance#resolve} or {@link
 * ScriptInstance#reject}.
 */
public interface ScriptHost {
  /** Returns the release of one of {@link ScriptInstance#listHandlers}, which must be loaded. */
  LoadedRelease getRelease(int number);

  long getWallTimeMillis();

  /** Returns 64 random bits. They seed {@code Math.random} for one handler. */
  long nextRandomSeed();

  /** Returns the number of the running or latest tick. */
  long getTickNumber();

  long getElapsedMillis();

  /** Returns {@code ctx.version}. */
  long getObjectVersion();

  LedgerView getLedger();

  /** Returns whether the object has ended while the handler continues. */
  default boolean isDestroyed() {
    return false;
  }

  /** Returns the IDs of {@code ctx.sessions}. */
  default List<String> listSessionIds() {
    return List.of();
  }

  /**
   * Called at the end of a step that may have made the object larger. {@link
   * ScriptInstance#estimateHeapBytes} already includes its changes.
   *
   * @param stateGrowthBytes what the step added to that estimate; may be negative
   * @param sleepCount the number of sleeps and service requests that the step begins
   * @param timerBytes for each timer that the step changes, the length of its name, method and
   *     arguments afterwards, or 0 if it is cancelled
   * @return the message with which the handler fails, or null
   */
  default @Nullable String checkGrowth(
      long stateGrowthBytes, int sleepCount, Map<String, Integer> timerBytes) {
    return null;
  }

  /**
   * Called at the end of a step with the object IDs of the feeds and services that it uses.
   *
   * @return the message with which the handler fails, or null
   */
  default @Nullable String admitQueueNames(List<String> names) {
    return null;
  }

  /**
   * Returns what the worker must remember of the handler that is starting, such as its reply
   * address and call depth. Called once, and only if the first step suspends. The bytes are saved
   * with the handler.
   */
  byte[] createAttachment();

  /**
   * Starts a call. If {@code queryOnly}, the caller is a query, and the call must fail if {@code
   * method} is not one.
   */
  void call(
      long handlerId,
      int operationIndex,
      String target,
      String method,
      byte[] arguments,
      boolean queryOnly);

  void create(
      long handlerId,
      int operationIndex,
      String objectId,
      byte[] arguments,
      @Nullable String holder);

  void destroy(long handlerId, int operationIndex, boolean whenIdle);

  void sleep(long handlerId, int operationIndex, long delayMillis);

  /**
   * Starts an exchange, whose legs {@link ScriptInstance#runPlan} gives. That of {@code ctx.atomic}
   * has none, and proceeds if its handler fails.
   */
  void exchange(long handlerId, int operationIndex, boolean isAtomicBlock);

  void send(List<String> targets, String method, byte[] arguments);

  void emit(ObjectEvent event);

  /** Sends a signal, once everything that the object has done so far is committed. */
  default void signal(List<String> targets, String name, byte[] arguments) {
    throw new UnsupportedOperationException("This host cannot send the signal " + name);
  }

  void callService(long handlerId, int operationIndex, ServiceCall call);

  /** Starts a find, whose result is {@link IndexQuery#formatPage}. */
  default void find(long handlerId, int operationIndex, IndexQuery query) {
    throw new UnsupportedOperationException("This host cannot read the index " + query.name());
  }

  void publish(String topic, byte[] data);

  /** Mints {@code difference}, or burns it if it is negative. */
  void changeBalance(String currency, long difference);

  /** Sets or replaces a timer. {@code method} is a method of the object's type. */
  void setTimer(String name, long delayMillis, String method, byte[] arguments);

  void cancelTimer(String name);

  /** Starts or stops ticks. Only a type with a {@code tick} function starts them. */
  void setTicking(boolean ticking);

  /**
   * Reports console output at once, also from a step that is undone later.
   *
   * @param level {@code debug}, {@code info}, {@code warn} or {@code error}; or {@code
   *     script_error} for an error that is not the handler's reply
   */
  void log(String level, String message);
}
