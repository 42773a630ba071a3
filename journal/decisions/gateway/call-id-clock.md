# Call IDs after a sleep, and unknown outcomes

Version: 0.3.0.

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

## An ID that another client has sent

A restarted backend that repeated `order-1` got `unavailable` at its timeout, documented as "no attempt may have run", or
`not_found`, documented as not executed, while its predecessor's attempt had run or waited in a paused gateway.

| Option | Result |
|---|---|
| Save every refusal under the ID | Ends `retrySafe`, which 0.1.0 documents, and lets a refused caller cause writes |
| Fence the attempts that are older than a refusal | A paused gateway reads the old attempt from its socket afterwards, so it looks like a retry |
| Report every unsaved error of a supplied ID as `outcome_unknown` | Simplest, but a program that handles `not_found` for an order number would retry forever |
| Keep the code as the attempt's cause, and state separately what is known of the ID | Chosen: `isFinal`, and the message. `unavailable` and `overloaded` name no cause, so they become `outcome_unknown` |

Checking the three final codes found a false one. The leader answered `call_id_conflict` while the other request with that ID
was only queued. That request could still be withdrawn, and a delayed attempt of the refused one then ran. The leader now waits
until the queued request is saved or gone.
