# A worker that was cut off refused the tokens of a new key

**Found by** a model checking recorded histories.

**Symptom.** A signing key was added while two workers were cut off from the store. They answered its tokens with `unauthenticated` for the whole partition, and the JavaScript client
failed a call although its third URL worked.

**Cause.** A worker judged tokens by its last keys, however old.

**Fix.** A worker that has reached no shard for 3 s, and so fails `/readyz`, answers a token that it cannot verify with `gateway_unavailable`. One that reaches a shard reads the keys through it.
Doing so whenever the control group is unreachable was rejected: during that group's outage, calls work, and a client must still learn that it needs a new token.

**Cost.** While every shard is down, a bad token gets `unavailable`, with the cause in its message. In the first 3 s of a partition, and until the keys arrive after it, a new token can still get `unauthenticated`.

**Tests.** `AuthenticatorTest.cutOffWorkerAnswersUnknownKeyWithGatewayUnavailable` and `ReadinessTest`.
