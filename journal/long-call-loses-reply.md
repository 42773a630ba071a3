# The reply of a call that ran for over 10 minutes could not be fetched

**Found by** a model reading `CallTable`.

**Symptom.** A retry joined the running call, but once the handler had ended it got `call_id_expired`. A reply between two attempts was lost.

**Cause.** Replies are stored under their ID's timestamp, and expire by it.

**Fix.** A reply whose ID has already expired is also stored under a multiple of 10 minutes that keeps it for 10 to 20 minutes. A retry with an expired ID
looks up the two possible keys. Exports omit the copy.

**Cost.** Two more lookups for an expired ID. A replica that applies an earlier version's log entry may keep a copy that the others lack; it only decides
between the reply and `call_id_expired`.

**Test.** `LateReplyTest`.
