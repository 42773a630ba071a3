# Bugs found for 0.4.0: gateway

## A provider's new entry had no keys for up to a minute

**Found by** a model testing clients.

**Symptom.** An operator added a provider's new URL and removed the old one. The provider then failed, and new tokens got `unavailable`.

**Cause.** The old entry verified every token, so none caused a fetch for the new one.

**Fix.** A worker fetches the keys of an entry as soon as it is added beside another.

**Cost.** One fetch per worker and entry.

**Test.** `IdentityProviderTest.fetchesKeysOfSecondEntryWhenItIsAdded`.

## An async `canSubscribe` outlasted a revocation

**Found by** a model testing clients.

**Symptom.** A player was expelled while its `canSubscribe` awaited a query. After a later invitation, it could replay the secret events in between.

**Cause.** The hook returned `true` from what it had read before the revocation, and so stored a new admission.

**Fix.** A check keeps the event count at its start, and stores no new admission if the object may have revoked a subscription since.

**Cost.** A player whose first check overlaps another's revocation gets a gap when it next resumes. `SubscriptionCheck` has a new field.

**Test.** `SubscriptionAccessTest.checkThatOutlastsRevocationStoresNoAdmission`.

## A gateway with outdated settings ran a call before `onConnect`

**Found by** a model reading the gateway, and reproduced by another with a gateway in front of a fake store.

**Symptom.** A release added `onConnect`. A player connected to a gateway that had not learned of it, and its call ran on the new release
before its session began.

**Cause.** The gateway decided under its own settings that no session was needed. When the shard called those outdated, it checked
access again, but not the session.

**Fix.** Each attempt of a call without a session checks for session hooks. If there are any, the call only looks up its ID, and then
waits for the session like a new request. The client sees no error.

A subscription through such a gateway begins under the earlier release, like that of a player who was connected during the deployment.

**Cost.** Such a call counts twice against the player's request limit.

**Test.** `WebSocketApiTest.opensSessionBeforeCallThatWasAdmittedUnderOutdatedSettings`.

## A `claim` that may have run was answered with `unavailable`

**Found by** a model reading the gateway, and reproduced by another in a unit test.

**Symptom.** A gateway lost its shard about 1 s after it had forwarded a consumer's `claim`. It answered `unavailable`, which says that
the call did not run. The claimed entries would stay invisible until the claim expired.

**Cause.** A long poll is a subscription and a call, and the first of them to fail gave the answer.

**Fix.** Once the claim is submitted, a failure of the subscription only ends the wait for an event.

**Cost.** None.

**Test.** `ForwarderTest.reportsUnknownOutcomeOfForwardedClaim`.

## A congested caller stopped a service for everyone

**Found by** a model testing clients.

**Symptom.** A service answered an object that had a long backlog. Until that had drained, its responses to all other objects were rejected, so their requests timed out. The first object timed out too.

**Cause.** Backpressure stops the roots of the chains that reach a congested object. The root of a response is the `respond` method of the service's queue, which all callers share.
The response is also a call from that queue, so it waited behind the backlog, which the timeout overtook.

**Fix.** The response is queued like that of a call, in the store and in the mailbox. Congestion does not stop that root. Each response continues a chain that has begun already. The calls that attach connections share a root too, but were exempt.

**Cost.** As after `ctx.sleep`, what a handler sends after a service's response is stopped only by the limit on a shard's stored messages.

**Test.** `QueuesTest.responseOvertakesBacklogOfItsCallerAndStopsNoOtherResponse`.

## A client's lost connections used up its player's limit

**Found by** a model testing clients.

**Symptom.** After 16 reconnects whose old connections the gateway still took for open, every request failed with `too_many_sessions`.

**Cause.** A lost connection counts until it has been silent for 90 s.

**Fix.** At the limit, a connection closes the oldest one with its session key.

**Cost.** None.

**Test.** `WebSocketApiTest.resumedSessionReplacesItsOldestConnectionAtTheLimit`.

## A player got events of a release that had removed its access

**Found by** a model testing clients.

**Symptom.** A subscriber's worker was paused while a release without `playerAccess.events` was deployed. On resuming, it delivered that
release's events before it ended the subscription.

**Cause.** Only the gateway's copy of the settings enforced `playerAccess.events`. An event named its release only if the type had `canSubscribe`.

**Fix.** An event names its release unless that allows every player. The gateway holds it back until the object has allowed the player under
that release. With `events: "self"` and no hook, the event also says that the object's own player is allowed, so the usual subscription to
one's own object needs no check.

**Cost.** A few bytes for each event of a type that is not open to all players, and a new field in `ObjectEvent`.

**Test.** `SubscriptionAccessTest.appliesPlayerAccessOfReleaseThatGatewayHasNotLoaded`.

## A readmitted player got the events since its revocation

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

## A worker with a slow clock answered no player

Two models, testing the core and the clients, ran a worker whose clock was over 10 minutes behind. It stayed ready. Calls through
it got `call_id_expired`, and players with session hooks got no response at all.

### Cause

Only executors corrected their clock by the store's. The gateway dated call IDs, `serverTime` and tokens by the local one. A
session whose `open` was refused was tried again for ever, and its requests waited meanwhile.

### Fix

The gateway, the token routes, deployments and imports use the executors' corrected clock. Independently, requests fail with
`gateway_unavailable` once attempts to open their session have had no result for 10 s, so clients try another worker.

### Cost

None measured.

### Test

`WebSocketApiTest.usesClusterTimeForCallIdsAndTokens` and `SessionTimeoutTest`.

## HTTPS served a certificate that the node had refused

Found by a model testing clients and connectors. After `node.pem` and `node.key` were replaced before `ca.pem`, clients could no
longer connect, although the manual allows any order.

**Cause.** HTTPS reloaded the two files without the check against the authority.

**Fix.** `NodeCredentials` builds the HTTPS context from the files that it has accepted.

**Cost.** None.

**Test.** `NodeOptionsTest`.

## The reply of a call that ran for over 10 minutes could not be fetched

**Found by** a model reading `CallTable`.

**Symptom.** A retry joined the running call, but once the handler had ended it got `call_id_expired`. A reply between two attempts was lost.

**Cause.** Replies are stored under their ID's timestamp, and expire by it.

**Fix.** A reply whose ID has already expired is also stored under a multiple of 10 minutes that keeps it for 10 to 20 minutes. A retry with an expired ID
looks up the two possible keys. Exports omit the copy.

**Cost.** Two more lookups for an expired ID. A replica that applies an earlier version's log entry may keep a copy that the others lack; it only decides
between the reply and `call_id_expired`.

**Test.** `LateReplyTest`.

## A provider's token with a malformed claim got a message about HS256

**Found by** a model testing clients.

**Symptom.** A token with a numeric `jti` was refused with "alg must be HS256".

**Cause.** Claims that cannot be parsed match no provider, so the token was checked as one of a shared key.

**Fix.** The message names the types that the claims must have.

**Cost.** None.

**Test.** `IdentityProviderTest.reportsMalformedClaimsRatherThanAlgorithm`.

## A service turned a nested call's non-final refusal into a final one

**Found by** a model testing clients.

**Symptom.** A handler made a call with a supplied ID and let its error pass. The response was `refused`, although another attempt of that call could take effect.
With a generated ID, an operator's `method_disabled` still became `refused`, at which the purchase recipe gives up.

**Cause.** Both libraries tested only the class of the error.

**Fix.** A refusal with `retrySafe`, which no game rule has decided, becomes `script_error`, like any other exception.
So does `method_disabled`: a model testing this fix found that it has no `retrySafe` if a deeper call meets the disabled method, which lost a purchase of the recipe.

**Cost.** A service cannot refuse with that reason itself.

**Test.** `queue-consumer.test.js` and `RetryTest.respondsWithNestedRefusalOnlyIfItIsFinal`.

## A type with only `onDisconnect` lost it silently

**Found by** a model testing clients.

**Symptom.** After a release had removed the hook, open sessions ended without a dead letter, unless the type also had `onConnect`.

**Cause.** A session recorded that it expects `onDisconnect` only when `onConnect` ran.

**Fix.** It records that when it is attached, too.

**Cost.** A new phase of stored sessions.

**Test.** `ChangedMemberTest.writesDeadLetterForTypeThatHadOnlyOnDisconnect`.

## The rate limit ended a session

Found by a model testing clients and connectors. A player replayed 10 MB of events and reconnected within 132 ms. `onDisconnect`
ran 10 s later, while it was connected.

**Cause.** Attaching a connection to its session was charged to the allowance that the replay had used up.

**Fix.** Attachments have an allowance of their own, with the same rate.

**Cost.** A player can send as many attachments as requests.

**Test.** `SessionQuotaTest`.

## A reconnect behind a backlog ran both session hooks

**Found by** a model testing clients, by reading. The simulator reproduced it.

**Symptom.** A player reconnected after 8.5 s, while other objects had queued 4 s of work for the player's object. `onDisconnect` and `onConnect` ran, in that order.

**Cause.** The request that attaches the connection waits behind the backlog, and the session's timer did not.

**Fix.** The timer sends its object a message, and the session ends when that arrives. The message names the grace period, so it has no effect after a further attachment.
The timer repeats it every 10 s, in case a recovery has lost it. If the object can start no hook on arrival, the timer ends the session later.

| Rejected option | Reason |
|---|---|
| Attachments and detachments overtake requests | They would share the window of exchange steps, and a locked object must hold them all. That [deadlocked with service responses](execution.md#service-responses-kept-an-object-locked-for-good) |
| The timer waits while there is a backlog | A session of an object that is always busy would never end |

**Cost.** One more turn per session. `onDisconnect` waits for the object's backlog.

**Tests.** `SessionReleaseTest.runsNoHookForReconnectBehindBacklog`, and the two cases after it.

## Two removed voters never reconnected

Found by a model testing changes of membership. All store nodes restarted while two holders of one shard were being removed. The
shard never had a leader again.

**Cause.** A node dialed a removed peer only after that peer had dialed in, so two removed nodes never connected. As voters, each
needed the report of the other to pass its recovery gate.

**Fix.** A removed node dials every member.

**Cost.** A removed node keeps dialing other removed nodes until it is stopped.

**Test.** `MembershipTest.removedNodesDialEachOther`.

## A resend got the failure of an earlier attempt

**Found by** a model testing retries.

**Symptom.** A quarantine's error was delayed on its way to the gateway. A resend after the quarantine had ended got that error.

**Cause.** A gateway answers the resends of a call with its reply. That is right for a saved outcome, but not for a failure that left the call ID unused.

**Fix.** After a `retrySafe` failure, the oldest resend is forwarded, as after the shard's own refusals.

**Cost.** One more round trip for each such resend.

**Test.** `ForwarderTest.forwardsResendAfterFailureThatLeftTheCallIdUnused`.

## A retry missed its outcome after the method became a query

**Found by** a model testing clients.

**Symptom.** A call minted gold, and its response was lost. A release replaced the method with a query, whose refusal the resend got as a final outcome.

**Cause.** The shard never looked up the call ID of a query.

**Fix.** It does, and answers with a saved or running call if the ID, name and arguments all match. Any other query ignores the ID as before.

**Cost.** One lookup for each query of a client, which reads storage if its ID is not a new UUIDv7.

**Test.** `ChangedMemberTest.retryGetsOutcomeOfMethodThatHasBecomeAQuery`.

## A second entry of an identity provider was never used

Found by a model testing clients and connectors. After an operator added a provider's new URL beside the old one, all tokens of
the new keys were refused.

**Cause.** Only the first entry with the issuer and audience was tried.

**Fix.** All such entries with the first one's subject prefix are tried, cached keys first. An entry with another prefix applies
once the earlier ones are removed, since a token must name the same player on every worker.

**Cost.** A token with an unknown key causes a fetch from each entry.

**Test.** `IdentityProviderTest.acceptsTokensOfEveryEntryOfAnIssuer`.

## A provider that needed over 2 s gave no keys

**Found by** a model testing clients, by reading.

**Symptom.** Every fetch of a key set failed if the provider's first byte took over 2 s, although the documented timeout is 10 s.

**Cause.** Connecting and each read had a timeout of their own, of 2 s.

**Fix.** Both have the 10 s of the whole fetch. A token still waits for 4.5 s at most; its client's next attempt finds the fetched keys.

**Cost.** A fetch that hangs delays the next one by 10 s instead of 2 s.

**Test.** `IdentityProviderTest.acceptsTokenOfProviderThatRespondsAfterThreeSeconds`.

## A key set that arrived slowly blocked all later fetches

**Found by** a model testing clients.

**Symptom.** A response with one byte every 100 ms never timed out. Fetches do not overlap, so a withdrawn key stayed valid meanwhile.

**Cause.** The timeout applied to each read.

**Fix.** A whole fetch is limited to 10 s.

**Cost.** A slower provider counts as unreachable.

**Test.** `IdentityProviderTest.abortsFetchOfKeySetThatArrivesSlowly`.

## A reconnect ended some of a player's subscriptions

A model testing the clients dropped a connection with 150 subscriptions without a FIN, as a change of network does. After the
reconnect, 44 of them ended with `too_many_subscriptions`.

### Cause

The lost connection stays open on the gateway for 90 s, and its subscriptions counted toward the player's 256.

### Fix

A subscription that would exceed the limit first evicts the other connections of the same subject and session key. Their quota is
released at once, although they may belong to another thread. Evicting at authentication was rejected: the libraries open
connections in parallel, and an abandoned one can authenticate last.

### Cost

Subscriptions of connections with a session key take one lock per worker.

### Test

`WebSocketApiTest.resumedSessionTakesOverTheSubscriptionQuotaOfItsLostConnection`.

## A removed key's token still ran a request

A model testing the clients sent only the head of `POST /v1/admin/tokens`, removed the token's key, and sent the body 20 s later.
The response was a working admin token.

### Cause

The token was checked when the head arrived, and the body may follow up to 120 s later.

### Fix

Every HTTP route that uses the token checks its expiry and key again when the body is complete, just before it acts. WebSocket
requests already did.

### Cost

One more lookup per request. A token that expires during an upload gets 401.

### Test

`HttpApiTest.checksTokenAgainWhenBodyArrives`.

## A token with an extreme `exp` or `nbf` was accepted

**Found by** a model testing clients.

**Symptom.** A signed token with `nbf` 1e16 was accepted, as was one with `exp` near ±2^64/1000.

**Cause.** The JWT library converts seconds to milliseconds without an overflow check.

**Fix.** `Tokens` reads both claims as seconds, for shared keys and providers alike.

**Cost.** None.

**Test.** `IdentityProviderTest.refusesTimesThatOverflowAsMilliseconds`.

## One unsupported key kept a provider's withdrawn keys valid

Found by a model testing clients and connectors. A key set with a key on an unknown curve counted as an outage, so a leaked key
stayed valid and its successor was unusable.

**Cause.** `JWKSet.parse` fails the whole set for one such key.

**Fix.** Each key is parsed by itself, and those that fail are skipped.

**Cost.** None.

**Test.** `IdentityProviderTest.followsRotationDespiteUnsupportedKey`.
