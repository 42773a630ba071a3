package dev.leasehold.worker.executor;

/** The components that all registrations and activations of one executor share. */
record ExecutorServices(
    TurnClock clock,
    Turn turn,
    Scheduler scheduler,
    ReleaseCache releases,
    AdmissionControl admission,
    ChainBudget chainBudget,
    MemoryBudget memory,
    Isolation isolation) {
  static ExecutorServices create(ExecutorContext context) {
    TurnClock clock = new TurnClock(context.getLoop(), context.leaseRenewer().getClock());
    Scheduler scheduler = new Scheduler(context.getLoop(), clock);
    return new ExecutorServices(
        clock,
        new Turn(clock, context.metrics()),
        scheduler,
        new ReleaseCache(context, clock, scheduler),
        new AdmissionControl(context, clock),
        new ChainBudget(context.limits().maxChainMessageCount()),
        new MemoryBudget(context.memory(), clock),
        new Isolation(context, scheduler));
  }
}
