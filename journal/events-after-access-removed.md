# A player got events of a release that had removed its access

**Found by** a model testing clients.

**Symptom.** A subscriber's worker was paused while a release without `playerAccess.events` was deployed. On resuming, it delivered that
release's events before it ended the subscription.

**Cause.** Only the gateway's copy of the settings enforced `playerAccess.events`. An event named its release only if the type had `canSubscribe`.

**Fix.** An event names its release unless that allows every player. The gateway holds it back until the object has allowed the player under
that release. With `events: "self"` and no hook, the event also says that the object's own player is allowed, so the usual subscription to
one's own object needs no check.

**Cost.** A few bytes for each event of a type that is not open to all players, and a new field in `ObjectEvent`.

**Test.** `SubscriptionAccessTest.appliesPlayerAccessOfReleaseThatGatewayHasNotLoaded`.
