package dev.leasehold.script.compiler;

import dev.leasehold.script.compiler.Operand.Local;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Emits jumps, and runs the finalizers that they pass: {@code finally} blocks, and the closing of
 * iterators.
 */
final class ControlFlow {
  private final Emitter emitter;

  /** Innermost last. */
  private final List<Finalizer> finalizers = new ArrayList<>();

  /** A destination that is inside {@code finalizerCount} protected regions. */
  record Target(Label label, int finalizerCount) {}

  private record Exit(Target target, boolean hasValue) {}

  /**
   * A finalizer's code is emitted once.
   *
   * @param completion holds the exception, or the index in {@code exits} of the jump that is in
   *     progress
   * @param value holds the result of a {@code return} that is in progress
   */
  private record Finalizer(Label label, Local completion, Local value, List<Exit> exits) {}

  ControlFlow(Emitter emitter) {
    this.emitter = emitter;
  }

  Target createTarget() {
    return new Target(emitter.code.newLabel(), finalizers.size());
  }

  /** Jumps to {@code target}, with {@code value} on the stack unless that is null. */
  void jumpTo(Target target, @Nullable Operand value) {
    if (value != null) {
      emitter.push(value);
    }
    if (target.finalizerCount == finalizers.size()) {
      emitter.code.goto_(target.label);
      return;
    }
    Finalizer finalizer = finalizers.getLast();
    if (value != null) {
      emitter.code.astore(finalizer.value.slot());
    }
    Exit exit = new Exit(target, value != null);
    if (!finalizer.exits.contains(exit)) {
      finalizer.exits.add(exit);
    }
    pushExitIndex(finalizer.exits.indexOf(exit));
    emitter.code.astore(finalizer.completion.slot()).goto_(finalizer.label);
  }

  /**
   * Emits {@code body}, and {@code cleanup} for every way to leave it. The operand of {@code
   * cleanup} is the exception if there is one.
   */
  void withFinalizer(Runnable body, Consumer<Operand> cleanup) {
    CodeBuilder code = emitter.code;
    Target end = createTarget();
    code.aconst_null().aconst_null();
    Finalizer finalizer =
        new Finalizer(
            code.newLabel(), emitter.popToLocal(), emitter.popToLocal(), new ArrayList<>());
    finalizers.add(finalizer);
    emitter.catchExceptions(
        () -> {
          emitter.withLocals(body);
          jumpTo(end, null);
        });
    finalizers.removeLast();
    code.astore(finalizer.completion.slot());
    emitter.checkStopped();
    emitter.bindLabel(finalizer.label);
    cleanup.accept(finalizer.completion);
    for (int index = 0; index < finalizer.exits.size(); index++) {
      Exit exit = finalizer.exits.get(index);
      Label next = code.newLabel();
      pushExitIndex(index);
      code.aload(finalizer.completion.slot()).if_acmpne(next);
      jumpTo(exit.target, exit.hasValue ? finalizer.value : null);
      emitter.bindLabel(next);
    }
    emitter.push(finalizer.completion);
    emitter.throwException();
    emitter.bindLabel(end.label);
  }

  /** Equal constants share a field, so they can be compared by identity. */
  private void pushExitIndex(int index) {
    emitter.push(emitter.addConstant(Object.class, index));
  }
}
