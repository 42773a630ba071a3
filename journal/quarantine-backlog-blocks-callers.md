# Callers of a quarantined object waited instead of failing

**Found by** a model checking the simulator's states.

**Symptom.** With 3.6 MB of responses waiting for a quarantined object, a call from another object got no answer until the quarantine ended.

**Cause.** A request must not overtake an earlier response, so the leader delivered none while responses were in the backlog.

**Fix.** Requests to a quarantined object pass that backlog, and do not count as congestion. If the quarantine ends before such a request is consumed,
the leader delivers all waiting responses ahead of it again.

Exchange steps share the responses' backlog, so exchanges with the object waited too. During a quarantine, the leader therefore keeps a second
cursor over that backlog, which skips responses. A third kind of queue would have changed the stored keys, and an unlimited window would
have sent every response to the worker at once.

**Cost.** A reader thread reads each stored response of a quarantined object, once per leader.

**Tests.** `QuarantineBacklogTest`.
