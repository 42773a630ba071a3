package dev.leasehold.worker.executor;

import dev.leasehold.script.HandlerKind;

/** A method, query, hook or tick function of one release, with its cost and its overrun budget. */
final class MethodBinding {
  final String name;
  final String qualifiedName;
  final HandlerKind kind;
  final CostCounter cost = new CostCounter();
  final CostCounter errors = new CostCounter();
  final OverrunBudget overruns;

  MethodBinding(String typeName, String name, HandlerKind kind) {
    this.name = name.intern();
    this.kind = kind;
    qualifiedName = typeName + "." + name;
    overruns = new OverrunBudget(qualifiedName, kind);
  }
}
