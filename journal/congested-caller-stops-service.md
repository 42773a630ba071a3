# A congested caller stopped a service for everyone

**Found by** a model testing clients.

**Symptom.** A service answered an object that had a long backlog. Until that had drained, its responses to all other objects were rejected, so their requests timed out. The first object timed out too.

**Cause.** Backpressure stops the roots of the chains that reach a congested object. The root of a response is the `respond` method of the service's queue, which all callers share.
The response is also a call from that queue, so it waited behind the backlog, which the timeout overtook.

**Fix.** The response is queued like that of a call, in the store and in the mailbox. Congestion does not stop that root. Each response continues a chain that has begun already. The calls that attach connections share a root too, but were exempt.

**Cost.** As after `ctx.sleep`, what a handler sends after a service's response is stopped only by the limit on a shard's stored messages.

**Test.** `QueuesTest.responseOvertakesBacklogOfItsCallerAndStopsNoOtherResponse`.
