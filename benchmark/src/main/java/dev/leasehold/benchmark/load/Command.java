package dev.leasehold.benchmark.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One client call, with the means to check its reply.
 *
 * @param arguments JSON text
 * @param isQuery whether the call is read-only and therefore needs no call ID
 * @param relatedObjects the objects besides {@code object} that the call is known to reach
 * @param allowedRefusals the reasons with which a correct world may refuse the call
 * @param resultCheck returns whether a result is correct, and applies it to the client's model
 * @param onNotExecuted runs if the client abandons the call after the cluster has rejected every
 *     attempt. Null if the model needs the final reply, so that the call is never abandoned
 */
public record Command(
    String object,
    String method,
    String arguments,
    boolean isQuery,
    List<String> relatedObjects,
    Set<String> allowedRefusals,
    Predicate<JsonNode> resultCheck,
    @Nullable Runnable onNotExecuted) {

  /** Creates a query, which no model depends on and which may not be refused. */
  public static Command createQuery(
      String object,
      String method,
      String arguments,
      List<String> relatedObjects,
      Predicate<JsonNode> resultCheck) {
    return new Command(
        object, method, arguments, true, relatedObjects, Set.of(), resultCheck, () -> {});
  }

  boolean reachesObject(String objectId) {
    return object.equals(objectId) || relatedObjects.contains(objectId);
  }
}
