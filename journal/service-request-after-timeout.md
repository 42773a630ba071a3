# A service's handler started after its request's timeout

A model testing the clients cut a consumer's connection while the response to its claim was in flight. After the reconnect the
handler started, 13 s after the script had got its timeout.

## Cause

The resent claim got its saved reply, and the libraries compared the deadline with the server's time in that reply.

## Fix

Just before a handler starts, the JavaScript and Java libraries add the monotonic time since they first sent the claim. That is an
upper bound of the server's time. If it has reached the deadline, they release the request, and a new claim decides. Acknowledging
it instead could drop a request that is still open.

## Cost

A request that is within one round trip of its deadline does not start.

## Test

`queue-consumer.test.js` and `RetryTest.releasesRequestWhoseDeadlinePassedWhileItsClaimWasInFlight`.
