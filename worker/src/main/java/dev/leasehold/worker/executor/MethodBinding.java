package dev.leasehold.worker.executor;

import dev.leasehold.script.HandlerKind;

/** A method, query, hook or tick function of one release, with its cost and its circuit breaker. */
final class MethodBinding {
  final String name;
  final String qualifiedName;
  final HandlerKind kind;
  final CostCounter cost = new CostCounter();
  final CircuitBreaker breaker;

  MethodBinding(String typeName, String name, HandlerKind kind) {
    this.name = name;
    this.kind = kind;
    qualifiedName = typeName + "." + name;
    breaker =
        new CircuitBreaker(
            qualifiedName,
            kind == HandlerKind.TICK ? CircuitBreaker.Policy.TICKS : CircuitBreaker.Policy.CALLS);
  }
}
