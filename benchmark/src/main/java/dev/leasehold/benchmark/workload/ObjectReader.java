package dev.leasehold.benchmark.workload;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.function.BiConsumer;

/** Reads objects in the form of their inspections. */
public interface ObjectReader {
  /** Passes each ID and its inspection to {@code consumer}, on any threads. */
  void readObjects(List<String> ids, BiConsumer<String, JsonNode> consumer);
}
