package dev.leasehold.script;

/**
 * The outcome of {@link ScriptInstance#previewCall}.
 *
 * @param changes for {@link ScriptInstance#applyCallChanges}; empty if the state is unchanged
 */
public record CallPreview(StepResult step, byte[] changes) {}
