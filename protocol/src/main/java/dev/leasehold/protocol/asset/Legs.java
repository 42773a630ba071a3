package dev.leasehold.protocol.asset;

import dev.leasehold.protocol.codec.Added;
import java.util.ArrayList;
import java.util.List;

/**
 * The terms that an exchange's plan function returned.
 *
 * @param moves includes the holder's part of each creation and destruction
 */
public record Legs(
    List<Move> moves,
    List<Transfer> transfers,
    List<Requirement> requirements,
    @Added List<ObjectLeg> objectLegs) {
  public Legs(List<Move> moves, List<Transfer> transfers, List<Requirement> requirements) {
    this(moves, transfers, requirements, List.of());
  }

  /** Lists the calls in the plan's order. */
  public List<ObjectLeg.Call> listCalls() {
    if (objectLegs.isEmpty()) {
      return List.of();
    }
    List<ObjectLeg.Call> calls = new ArrayList<>(objectLegs.size());
    for (ObjectLeg leg : objectLegs) {
      if (leg instanceof ObjectLeg.Call call) {
        calls.add(call);
      }
    }
    return calls;
  }

  public boolean destroysObject(String objectId) {
    for (ObjectLeg leg : objectLegs) {
      if (leg instanceof ObjectLeg.Destruction && leg.item().equals(objectId)) {
        return true;
      }
    }
    return false;
  }
}
