package dev.leasehold.script.compiler;

import dev.leasehold.script.compiler.runtime.CompiledCode;
import dev.leasehold.script.compiler.runtime.Operators;
import dev.leasehold.script.graal.Values;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ConstantDescs;

/** A value that generated code can push any number of times, without side effects. */
@FunctionalInterface
interface Operand {
  Operand NULL = CodeBuilder::aconst_null;
  Operand UNDEFINED =
      code -> code.getstatic(Emitter.describe(Values.class), "UNDEFINED", ConstantDescs.CD_Object);
  Operand CODE = code -> code.aload(0);
  Operand OPERATORS =
      code ->
          code.aload(0)
              .getfield(
                  Emitter.describe(CompiledCode.class),
                  "operators",
                  Emitter.describe(Operators.class));

  /** Stands for a leading argument that is already on the operand stack. */
  Operand STACK = _ -> {};

  void push(CodeBuilder code);

  static Operand ofInt(int value) {
    return code -> code.loadConstant(value);
  }

  /** A JVM local variable of type {@code Object}. */
  record Local(int slot) implements Operand {
    @Override
    public void push(CodeBuilder code) {
      code.aload(slot);
    }
  }
}
