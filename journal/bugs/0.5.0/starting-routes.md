# Routes of a node that is starting

## `/guest-token` failed just after a worker's start

**Cause.** It signed with the worker's own copy of the configuration, which has no key until the control group has answered. The exception became "the request failed; see the node's log".

**Fix.** It fetches the configuration, as the admin routes do. `GuestTokenClusterTest` starts a worker while the store is paused.

## A route answered 404 after `/healthz` had answered 200

**Found by** that test, after the first fix.

**Cause.** The port is open before the routes are added, and the probes were added before the others.

**Fix.** Every route answers `unavailable` until all exist.
