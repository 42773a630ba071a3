package dev.leasehold.protocol.control;

import dev.leasehold.protocol.codec.Added;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's entry in the registry. No lease depends on it.
 *
 * @param url the base URL of the node's HTTP server
 * @param address the {@code host:port} at which a store node accepts other nodes
 * @param replicaGroupIds the groups of which a store node has a replica
 * @param latestFormatVersion the highest that the node supports; 0 in an entry of Leasehold 0.1.0
 */
public record NodeInfo(
    String name,
    NodeRole role,
    String url,
    long pid,
    @Nullable String address,
    @Nullable String dataDirectory,
    @Nullable String zone,
    List<Integer> replicaGroupIds,
    @Added int latestFormatVersion) {}
