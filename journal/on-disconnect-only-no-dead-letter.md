# A type with only `onDisconnect` lost it silently

**Found by** a model testing clients.

**Symptom.** After a release had removed the hook, open sessions ended without a dead letter, unless the type also had `onConnect`.

**Cause.** A session recorded that it expects `onDisconnect` only when `onConnect` ran.

**Fix.** It records that when it is attached, too.

**Cost.** A new phase of stored sessions.

**Test.** `ChangedMemberTest.writesDeadLetterForTypeThatHadOnlyOnDisconnect`.
