package dev.leasehold.cli;

import java.util.concurrent.Callable;

/**
 * A top-level command of a module on which the product does not depend. {@link Main} finds the
 * implementations through {@link java.util.ServiceLoader}. Each has picocli's {@code @Command}.
 */
public interface ExtensionCommand extends Callable<Integer> {}
