package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Creates or revives the object of the current turn. */
final class ObjectCreator {
  private final ExecutorContext context;
  private final TurnClock clock;
  private final Turn turn;
  private final ScriptBridge host;
  private final HandlerRunner handlers;

  ObjectCreator(
      ExecutorContext context,
      TurnClock clock,
      Turn turn,
      ScriptBridge host,
      HandlerRunner handlers) {
    this.context = context;
    this.clock = clock;
    this.turn = turn;
    this.host = host;
    this.handlers = handlers;
  }

  /** Creates the object by running {@code init}. Returns null on success. */
  @Nullable Failure initObject(byte[] arguments, @Nullable String caller, Chain chain) {
    Failure failure = runInit(arguments, caller, chain);
    if (failure == null) {
      completeCreation();
    }
    return failure;
  }

  /** Runs {@code init} without {@link #completeCreation}. Returns null on success. */
  @Nullable Failure prepareObject(
      byte[] arguments, String caller, Chain chain, Consumer<InitEffect> effectSink) {
    return host.divertEffects(effectSink, () -> runInit(arguments, caller, chain));
  }

  private @Nullable Failure runInit(byte[] arguments, @Nullable String caller, Chain chain) {
    Activation activation = turn.getActivation();
    TypeBinding type = requireNonNull(activation.getType());
    if (type.creationLimit.isExhausted(chain.creatorTypes(), clock.getNanoTime())) {
      return type.creationLimit.createFailure(clock.getNanoTime());
    }
    Failure failure =
        handlers.startHandler(type.init, arguments, caller, chain, ReplyAddress.NONE).failure();
    if (failure == null) {
      activation.getSchedule().setCreatorTypes(chain.creatorTypes());
    }
    return failure;
  }

  /** Makes an object exist whose {@code init} has succeeded. */
  void completeCreation() {
    Activation activation = turn.getActivation();
    activation.markCreated();
    handlers.enterRuntime("init");
    host.planFirstTick();
    TypeBinding type = activation.getType();
    if (type != null
        && type.creationLimit.countCreation(
            activation.getSchedule().getCreatorTypes(),
            context.limits().maxPopulationGrowth(),
            clock.getNanoTime())) {
      handlers.logError("init", type.creationLimit.createFailure(clock.getNanoTime()).message());
    }
  }

  /** Makes a destroyed object exist again. Its ticks start anew. */
  void reviveObject() {
    turn.getActivation().markRevived();
    handlers.enterRuntime("restore");
    host.planFirstTick();
  }
}
