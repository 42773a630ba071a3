package dev.leasehold.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;

/**
 * One {@code ctx.callService}.
 *
 * @param id the same in every delivery of the request; use it as an idempotency key
 * @param objectId the calling object
 * @param deadline when the script stops waiting
 */
public record ServiceRequest(String id, String objectId, JsonNode arguments, Instant deadline) {}
