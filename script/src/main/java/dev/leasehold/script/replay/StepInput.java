package dev.leasehold.script.replay;

import dev.leasehold.protocol.object.ObjectReply.Failure;

/** What makes a handler run a step. */
public sealed interface StepInput {
  StepInput START = new Start();

  record Start() implements StepInput {}

  record Resolve(int operationIndex, byte[] result) implements StepInput {}

  record Reject(int operationIndex, Failure failure) implements StepInput {}

  record Plan(int operationIndex) implements StepInput {}

  record Commit(int operationIndex) implements StepInput {}
}
