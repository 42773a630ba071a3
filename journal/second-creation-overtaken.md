# A message overtook the second creation of an ID

**Found by** a model testing the core and a model testing exchanges. Two handlers created one sword for different holders, and each
then sent to it. The first holder refused, and the second handler's send became a `not_found` dead letter although its creation succeeded.

**Cause.** The index of unsent creations held one per ID, and the end of that one sent all deferred messages.

**Fix.** The index holds all of them. A message waits for the latest creation that precedes it, and then for any earlier one that is
still unsent. Passing messages on to *later* creations was rejected: overlapping creations could then delay one without end.
The stored format is unchanged.

**Test.** `DeferredMessageTest.waitsForEveryEarlierCreation` and `keepsOrderIfLaterCreationIsSentFirst`.
