package dev.leasehold.script;

import dev.leasehold.protocol.asset.Legs;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import org.jspecify.annotations.Nullable;

/** The outcome of an exchange's plan function. Exactly one component is not null. */
public record PlanResult(@Nullable Legs legs, @Nullable Failure failure) {}
