# A leg without a hook changed what another exchange's hook had read

**Found by** a model reading the exchange code, and reproduced by another in a unit test.

**Symptom.** A type accepts arrows only while it has a bow, and has no `canGive`. After its `canReceive` had accepted an arrow, another
exchange took the bow before the first was decided.

**Cause.** A hook that read the inventory waited for earlier reservations, but later requests waited for it only if their own hooks read it too.

**Fix.** Such a reservation is stored as exclusive, and blocks every other move and transfer of the object.

**Cost.** Those legs wait for one decision, under the usual wait-die rule. `AddReservation` has a new field.

**Test.** `ExchangeAgentTest.legWithoutHookWaitsForReservationWhoseHookHasReadTheInventory`.
