# A readmitted player got the events since its revocation

**Found by** a model testing clients.

**Symptom.** While its gateway was cut off, a player was expelled from a guild and later admitted again. It then got 6 of the 12 secret events
from that period.

**Cause.** The revocation had left the events that the shard replays. The repeated `canSubscribe` returned the new admission, but the gateway
withheld events only up to the subscription's start.

**Fix.** A subscription's initial check, and any check after missed events, withholds everything up to the admission. Only a subscription
that was allowed and has seen every event since keeps its earlier access, as when a release adds the hook. Missed events also cause a check
if the gateway knows the hook only from an event.

**Cost.** On a player's first subscription, events between the shard's response and the check arrive as a gap.

**Test.** `SubscriptionAccessTest.withholdsEventsBetweenMissedRevocationAndNextAdmission`.
