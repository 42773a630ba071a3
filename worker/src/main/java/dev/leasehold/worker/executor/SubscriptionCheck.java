package dev.leasehold.worker.executor;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.object.SubscriptionVerdict;

/** Marks a read as a run of {@code canSubscribe} of {@code releaseNumber} for {@code subject}. */
record SubscriptionCheck(String subject, int releaseNumber, @Added long startEventCount) {
  /** The result that allows every retained event, as a type without the hook does. */
  static final String ALLOW_HISTORY = "{\"history\":true}";

  /** Converts the hook's JSON result, and updates the subject's admission. */
  byte[] encodeVerdict(Activation activation, byte[] result, long nowMillis) {
    return SubscriptionVerdict.CODEC.encode(
        switch (new String(result, UTF_8)) {
          case ALLOW_HISTORY -> new SubscriptionVerdict(true, releaseNumber, 0);
          case "true", "{\"history\":false}" ->
              new SubscriptionVerdict(
                  true,
                  releaseNumber,
                  SubscriberAdmissions.admitSubject(
                      activation, subject, startEventCount, nowMillis));
          default -> {
            SubscriberAdmissions.removeSubject(activation, subject);
            yield new SubscriptionVerdict(false, releaseNumber, 0);
          }
        });
  }
}
