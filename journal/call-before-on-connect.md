# A gateway with outdated settings ran a call before `onConnect`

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
