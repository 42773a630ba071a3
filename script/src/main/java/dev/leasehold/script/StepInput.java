package dev.leasehold.script;

import dev.leasehold.protocol.codec.Tag;

/** What makes a handler run a step. */
sealed interface StepInput {
  StepInput START = new Start();

  @Tag(0)
  record Start() implements StepInput {}

  @Tag(1)
  record Resolve(int operationIndex, byte[] result) implements StepInput {}

  @Tag(2)
  record Reject(int operationIndex, ScriptFailure failure) implements StepInput {}

  @Tag(3)
  record Plan(int operationIndex) implements StepInput {}

  @Tag(4)
  record Commit(int operationIndex) implements StepInput {}
}
