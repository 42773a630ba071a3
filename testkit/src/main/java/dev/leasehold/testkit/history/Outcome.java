package dev.leasehold.testkit.history;

import com.fasterxml.jackson.annotation.JsonProperty;

/** What a client knows about one attempt. */
public enum Outcome {
  /** The call returned a result. */
  @JsonProperty("ok")
  OK,
  /** The call returned a final error, or this attempt was certainly not executed. */
  @JsonProperty("failed")
  FAILED,
  /** The attempt may have been executed, or may be executed later. */
  @JsonProperty("unknown")
  UNKNOWN
}
