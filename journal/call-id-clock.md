# Call IDs after a sleep, and unknown outcomes

Clients dated call IDs by the server's time at authentication plus a monotonic clock, which stops while a device sleeps.

| Option | Result |
|---|---|
| Use the wall clock's elapsed time | A player who sets the clock gets IDs in the past or the future |
| Only replace an ID after `call_id_expired` | The socket is usually dead after a sleep. The first attempt is then unanswered, so its ID cannot be replaced |
| Reconnect when the two local clocks diverge by 30 s | Chosen. Replacing an unused ID remains for the case that both clocks stop |

All three clients already reported `outcome_unknown` for a `retrySafe` error after a lost connection. Two cases remained: errors
without that flag which also describe only one attempt, and a repetition by the application, which began with no memory of
the first call. Only `refused`, `script_error` and `call_id_conflict` without `retrySafe` now end the uncertainty, and a client
remembers its last 10,000 unresolved calls.

The C# test then failed twice on a cluster. A race with SIGSTOP and a compiler defect were wrong guesses: a late response to
the timed-out call erased its entry. Such responses are now ignored.
