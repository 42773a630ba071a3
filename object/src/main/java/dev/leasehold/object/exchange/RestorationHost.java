package dev.leasehold.object.exchange;

import dev.leasehold.protocol.asset.ObjectLeg;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The part of an {@link ExchangeHost} for an operator's restore of objects. {@code origin} is that
 * of {@link ExchangeAgent#startRestoration}.
 */
public interface RestorationHost {
  /** Returns why this object cannot take the state of {@code leg}, or null. Changes nothing. */
  @Nullable String findStateProblem(ObjectLeg.Restoration leg);

  /** Replaces the state, and revives a destroyed object. It cannot fail after the vote. */
  void restoreObject(ObjectLeg.Restoration leg, Map<String, Long> balanceChanges, byte[] origin);

  /** Like {@link ExchangeHost#publishToLedger}. */
  void publishToLedger(byte[] origin, String dataJson);

  /** Answers the operator once every object has settled. */
  void reportSuccess(byte[] origin, String resultJson);

  void reportFailure(byte[] origin, Failure failure);
}
