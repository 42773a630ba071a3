package dev.leasehold.protocol.control;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's entry in the registry. The registry serves operators only; no lease depends on it.
 *
 * @param url the base URL of the node's HTTP server
 * @param address the {@code host:port} at which a store node accepts other nodes
 * @param replicaGroupIds the groups of which a store node has a replica
 */
public record NodeInfo(
    String name,
    NodeRole role,
    String url,
    long pid,
    @Nullable String address,
    @Nullable String dataDirectory,
    @Nullable String zone,
    List<Integer> replicaGroupIds) {}
