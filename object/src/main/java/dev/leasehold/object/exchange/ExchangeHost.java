package dev.leasehold.object.exchange;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.asset.Legs;
import dev.leasehold.protocol.asset.ObjectLeg;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What an {@link ExchangeAgent} needs from its activation. Every effect belongs to the turn record
 * that is open during the call of the agent.
 *
 * <p>The agent is not reentrant. The host queues settled promises, and the operations that {@code
 * commit}, hooks and {@code init} begin, and processes them after the agent has returned, in the
 * same record.
 */
public interface ExchangeHost {
  /** What {@link #runHook} returns for a hook that returned {@code false}. */
  Failure HOOK_RETURNED_FALSE =
      new Failure(ErrorCode.REFUSED, "it returned false", "rejected", null);

  /** Returns whether the object was created and not destroyed. */
  boolean objectExists();

  /** Reports that the current step has moved this item, which had rested for {@code restMillis}. */
  default void reportOwnMove(long restMillis) {}

  boolean isDestroyed();

  /** Returns false while the object is quarantined. */
  boolean canRunScript();

  long getWallTimeMillis();

  /**
   * Returns the time of the latest restore or recovery in microseconds, or 0. It is above every
   * sequence number of the undone history.
   */
  long getRecoveryTimeMicros();

  /**
   * Passes {@code step} to {@link ExchangeAgent#receiveStep} of {@code target}: once, in order with
   * other steps, and also if the target does not exist.
   */
  void sendStep(String target, byte[] step);

  /**
   * Like {@link #sendStep}, for the steps of a successful call. Their delay is the duration of a
   * lock, so they may run at once if {@code target} is on this executor.
   *
   * @param isRequest whether the step begins the call
   */
  void sendCallStep(String target, byte[] step, boolean isRequest);

  /** Sends a message that {@link ExchangeAgent#deferUntilCreated} has kept. */
  void sendDeferredMessage(String target, byte[] payload);

  /**
   * Runs the read-only plan function. If it fails or the object is quarantined, the host rejects
   * the promise with that error and returns null.
   */
  @Nullable Legs runPlan(OperationId operation);

  /**
   * Runs the {@code commit} callback, if any, of the preceding {@link #runPlan}, and keeps its
   * result for the promise. If it fails, the host undoes its effects, rejects the promise with that
   * error and returns false.
   *
   * @param callResults a JSON array with the results of the plan's calls; empty if it has none
   */
  boolean runCommit(OperationId operation, byte[] callResults);

  /** The outcome of {@link #previewCall}. */
  sealed interface CallOutcome {}

  /** {@code result} is UTF-8 JSON. */
  record CallSuccess(byte[] result, PreparedCall call) implements CallOutcome {}

  record CallFailure(Failure failure) implements CallOutcome {}

  /**
   * Runs {@code call} on this object provisionally. Its changes of script state last until {@link
   * #undoPreviews}, and it has no other effect.
   *
   * @param origin from {@link #encodeOrigin} at {@code caller}
   */
  CallOutcome previewCall(String caller, ObjectLeg.Call call, byte[] origin);

  /**
   * Applies what {@link #previewCall} has returned for the same {@code call} and {@code origin}.
   */
  void applyCall(String caller, ObjectLeg.Call call, byte[] origin, PreparedCall prepared);

  /**
   * Returns whether the object's type may define {@code hook}. If the release lacks the type, that
   * holds for every hook, and {@link #runHook} fails. Runs no script.
   */
  boolean hasHook(Hook hook);

  /**
   * Runs {@code hook}, and returns null if it succeeds, {@link #HOOK_RETURNED_FALSE}, or what it
   * threw. The host undoes a failed {@code onGiven} or {@code onReceived}, and keeps it as a dead
   * letter.
   */
  @Nullable Failure runHook(Hook hook, String legJson, @Nullable String player);

  /**
   * Runs {@code onGiven} or {@code onReceived} provisionally. Its changes of script state last
   * until {@link #undoPreviews}, the caller rolls back its mints and burns, and it has no other
   * effect.
   */
  void previewHook(Hook hook, String legJson, @Nullable String player);

  void undoPreviews();

  /**
   * Returns the player from whose request {@code operation} descends, or null. Overruns of the
   * exchange's hooks count against that player.
   */
  @Nullable String findPlayer(OperationId operation);

  /**
   * Begins to limit the total CPU time of the hooks that check one request. The result gives a
   * failure if the limit has been passed, which is an overrun of the hook passed to it, and
   * otherwise null.
   */
  Function<Hook, @Nullable Failure> startHookLimit(@Nullable String player);

  /** Returns why earlier overruns keep {@code hook} from running for {@code player}, or null. */
  @Nullable Failure checkHookBudget(Hook hook, @Nullable String player);

  /**
   * Creates this object from the {@code initRequest} of {@link ExchangeAgent#startCreate}. Returns
   * null on success.
   */
  @Nullable Failure initObject(String creator, byte[] initRequest);

  /**
   * Returns what {@link #prepareObject} and {@link #previewCall} need to know of the handler of
   * {@code operation}.
   */
  byte[] encodeOrigin(OperationId operation);

  /**
   * Runs {@code init} provisionally: the object does not exist until {@link #publishObject}, and
   * its messages and events go to {@code effectSink}. Returns null on success.
   */
  @Nullable Failure prepareObject(
      String creator, String argumentsJson, byte[] origin, Consumer<byte[]> effectSink);

  /** Makes the prepared object exist, and applies the {@code effects} of its {@code init}. */
  void publishObject(List<byte[]> effects);

  /** Removes the script state and the schedule that {@link #prepareObject} has left. */
  void discardObject();

  /** Returns whether state, inventory and balances are still those of {@code objectVersion}. */
  boolean isUnchangedSince(long objectVersion);

  int getSuspendedHandlerCount();

  /** Reports why a destruction for which no handler waits was given up. */
  void reportFailedDestruction(Failure failure);

  /**
   * Marks the object as destroyed. The handler that asked for it stays suspended until its promise
   * is resolved.
   */
  void destroyObject();

  /**
   * Resolves a promise; ignored if its handler has ended.
   *
   * @param resultJson {@code {exchangeId, moves, transfers}} for an exchange, the ID for a
   *     creation, and null for a destruction
   */
  void resolveOperation(OperationId operation, String resultJson);

  /** Rejects a promise; ignored if its handler has ended. */
  void rejectOperation(OperationId operation, Failure failure);

  RestorationHost getRestorationHost();

  /** Returns whether the world has the ledger feed. */
  boolean publishesLedger();

  /** Adds to the JSON object {@code dataJson} which handler has begun {@code operation}. */
  void publishToLedger(OperationId operation, String dataJson);
}
