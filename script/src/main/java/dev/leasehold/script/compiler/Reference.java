package dev.leasehold.script.compiler;

import java.util.function.Consumer;

/**
 * An evaluated assignment target.
 *
 * @param reader emits code that pushes the target's value
 * @param writer emits code that assigns an operand
 */
record Reference(Runnable reader, Consumer<Operand> writer) {}
