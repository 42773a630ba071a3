package dev.leasehold.benchmark.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * One client call, with the means to check its reply.
 *
 * @param arguments JSON text
 * @param isQuery whether the call is read-only and therefore needs no call ID
 * @param relatedObjects the objects besides {@code object} that the call is known to reach
 * @param allowedRefusals the reasons with which a correct world may refuse the call
 * @param resultCheck returns whether a result is correct, and applies it to the client's model
 */
public record Command(
    String object,
    String method,
    String arguments,
    boolean isQuery,
    List<String> relatedObjects,
    Set<String> allowedRefusals,
    Predicate<JsonNode> resultCheck) {}
