package dev.leasehold.worker.executor;

import dev.leasehold.transport.DirectClient;
import java.util.function.Supplier;

/**
 * An executor's part in the direct links.
 *
 * @param address where gateways reach {@link ObjectExecutor#acceptDirectLink}
 * @param client is called only once the executor runs objects
 */
public record DirectEndpoint(String address, Supplier<DirectClient> client) {}
