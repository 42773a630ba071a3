# Bugs found for 0.4.0: clients

## A client that kept sending never left a silent worker

**Found by** a model testing clients.

**Symptom.** At 300 calls a second, a client got no result during a 60 s pause of its worker, while another worker answered.

**Cause.** All three libraries allowed time for uploading everything unconfirmed, including what they had sent after the ping. That grew faster than the silence.

**Fix.** Only the data before the oldest unanswered ping counts. A further ping follows every 16 KiB of unconfirmed data, so a burst excuses no long silence either.

**Cost.** Those pings. One large call still delays the search by 1 s per 32 KB, because nothing confirms a part of a message.

**Tests.** `failover.test.js`, `RetryTest` and `ClientTest.cs`.

## Clients dropped the `reason` of errors

A model testing scripts revoked a subscription. The JavaScript client's error had the code `forbidden`, but not the documented
reason `revoked`.

### Cause

The JavaScript and Java libraries kept `reason` only in the error class of refusals.

### Fix

Every error has it, as in C#.

### Cost

None.

### Test

`retry.test.js` and `RetryTest.keepsReasonOfAnErrorThatIsNoRefusal`.

## Colliding JSON keys stopped Java consumers and commands

Models testing the clients and the operator's commands passed, as a player, an object with hundreds of keys of one hash code. A
Java feed consumer then failed at each delivery of that batch, a Java subscriber lost an event without a gap, and `inspect` and
`dead-letters list` failed.

### Cause

Jackson keeps keys in a symbol table that all parsers of a factory share, and throws once too many collide. Only the parsers of
calls and import lines had that check disabled. The Java client also discarded any unchecked exception from handling a message.

### Fix

The Java client, the commands and the admin routes parse without a symbol table. `object edit` also accepts keys and strings of
any length, which `inspect` already printed. The Java client replaces its connection if it cannot handle a message.

### Cost

Each parsed key is a new string.

### Test

`RetryTest.readsResultWithCollidingKeys` and `RepairClusterTest.commandsAcceptCollidingAndLongKeys`.

## The console called twice on a double click, and showed running workers as down

Found by a model testing the pages. With the first response between the clicks, a method ran twice. While the only store node was
down, every worker was "down".

**Cause.** The button was disabled only during a call. The status of nodes comes from the control group, and the page ignored that
it had not answered.

**Fix.** A form ignores the later clicks of a double click. Without an answer, each status is "unknown".

**Cost.** None.

**Test.** `console.test.js`.

## `ConvertTo<T>()` dropped keys that begin with `$`

Found by a model testing clients and connectors. A map whose first key was `$id` or `$type` lost that entry, and `$ref` threw.

**Cause.** Json.NET reads those keys as metadata by default.

**Fix.** The conversion ignores metadata.

**Cost.** A program that used `TypeNameHandling` must call `Result.ToObject<T>()`.

**Test.** `ClientTest.ConvertsKeysThatResembleMetadata`.

## The C# client merged keys with unpaired surrogates

**Found by** a model testing clients.

**Symptom.** A result with the keys U+D800 and U+D801 arrived with one key, U+FFFD. Strings changed likewise.

**Cause.** Json.NET's reader replaces an escaped unpaired surrogate.

**Fix.** In a message that may have an escaped surrogate, `MessageReader` takes each string from its source text.

**Cost.** One more scan of each message.

**Test.** `ClientTest.PreservesValuesAndReportsRevocation`.

## The C# client merged IDs with unpaired surrogates

Found by a model testing clients and connectors. Of three calls whose IDs ended in different high surrogates, two succeeded
without running.

**Cause.** The UTF-8 encoder replaced each surrogate with U+FFFD.

**Fix.** Object IDs, methods, call IDs and callers are checked with the strict encoder, as arguments were.

**Cost.** None.

**Test.** `ClientTest.RefusesUnpairedSurrogatesInIds`.

## A large integer of a decimal type was rounded

**Found by** a model testing clients.

**Symptom.** The C# `decimal` 9007199254740993 arrived as 9007199254740992. A Java `BigDecimal` with a scale had the same defect.

**Cause.** It was written with a fraction or exponent, and the server checks only integer literals.

**Fix.** Both libraries write an integral decimal as an integer literal. C# also reports a `ulong` that Json.NET cannot convert as `invalid_request`.

**Cost.** None.

**Test.** `ClientTest.ReportsTypedErrors` and `RetryTest.sendsIntegralDecimalAsInteger`.

## Handlers that computed stopped a Java client

**Found by** a model testing clients.

**Symptom.** While two service handlers computed on two processors, the client completed no call.

**Cause.** The client and its callbacks all ran on virtual threads, which the JVM does not preempt.

**Fix.** The connection and the renewal of claims run on platform threads. So do up to 256 callbacks at a time; further ones are virtual, so that thousands can still block.

**Cost.** One platform thread per client, and up to 256 for callbacks.

**Test.** `RetryTest.completesCallsWhileCallbacksUseEveryProcessor`.

## An invalid subscription stopped a Java client's other calls

**Found by** a model testing clients.

**Symptom.** After `subscribe` with an unpaired surrogate, other calls waited for its timeout. A call with a timeout of `ChronoUnit.FOREVER` never ended.

**Cause.** The JDK refuses to send such a text, which ended each connection that resent it. `Duration.toMillis` threw on the client's thread.

**Fix.** `subscribe` checks the ID as `call` does, and the conversion of a timeout saturates.

**Cost.** None.

**Tests.** `RetryTest.refusesSubscriptionToIdThatCannotBeSent` and `acceptsUnlimitedTimeout`.

## A Java service's `Error` was delivered again and again

Found by a model testing clients and connectors. A handler that threw `AssertionError` ran four times, and the script got a
timeout instead of `script_error`.

**Cause.** The client caught only `Exception`, so the claim expired.

**Fix.** It catches `Throwable` around handlers, around the claim loop and around `onError`.

**Cost.** None.

**Test.** `RetryTest.respondsIfHandlerThrowsAnError`.

## A late `onRestore` deleted feed entries

A model testing the clients ran two processes of one feed group after a restore. The first lost its connection while it claimed
the restore's notice. The second handled the notice and stored three new entries. The first then reconnected, ran `onRestore` and
deleted them, and they never came again.

### Cause

The notice is delivered at least once, but handling it is not idempotent once later entries are stored. The feed ignored an
acknowledgement that matched no claim.

### Fix

Each handling of a notice now sets the group back to the notice's offset. The feed learns of one from its acknowledgement, or, if
the process dies first, from one more copy of that restore in `handledRestores`. The rewind waits until the running batch has
ended, because that batch may have been stored before the deletion.

Confirming the claim before `onRestore` was rejected: the process can still pause between the confirmation and its deletion. The
fix is in the feed, so it also covers earlier clients.

### Cost

Entries are delivered again, which consumers already tolerate. A group's state has two more optional properties.

### Test

`RepeatedRestoreTest`.

## Mono changed the last digit of some doubles

**Found by** a model testing clients.

**Symptom.** One of 3,000 doubles changed in a round trip through the C# client.

**Cause.** Mono 6.8 converts inexactly, also without the client or Json.NET. Of 200,000 values, `double.Parse` was wrong for 72, and the format `R` for 30.

**Fix.** The client corrects the result of `double.Parse` by exact comparisons with the neighboring doubles (`DoubleParser`). It also parses the text that it is about to send, and
writes 17 digits if that denotes another double. Always writing 17 digits would make arguments that fit today exceed the size limit.
66,254 values, among them every power of two and its predecessor, were parsed as by Node.js.
The first version used `BigInteger`, so `mcs` commands without `-reference:System.Numerics` failed.

**Cost.** About 13 µs per double on a loaded machine, half of them with exponents from the whole range.

**Test.** `PreservesDoubles` in `ClientTest.cs`, which is compiled with Json.NET as its only reference.

## An `onError` that threw ended a JavaScript consumer

**Found by** a model testing clients.

**Symptom.** The consumer stopped claiming, with an unhandled rejection.

**Cause.** The claim loop called `onError` unguarded.

**Fix.** Its exception or rejection is logged, as in Java.

**Cost.** Throwing from `onError` no longer ends a Node.js process.

**Test.** `queue-consumer.test.js`.

## A service's handler started after its request's timeout

A model testing the clients cut a consumer's connection while the response to its claim was in flight. After the reconnect the
handler started, 13 s after the script had got its timeout.

### Cause

The resent claim got its saved reply, and the libraries compared the deadline with the server's time in that reply.

### Fix

Just before a handler starts, the JavaScript and Java libraries add the monotonic time since they first sent the claim. That is an
upper bound of the server's time. If it has reached the deadline, they release the request, and a new claim decides. Acknowledging
it instead could drop a request that is still open.

### Cost

A request that is within one round trip of its deadline does not start.

### Test

`queue-consumer.test.js` and `RetryTest.releasesRequestWhoseDeadlinePassedWhileItsClaimWasInFlight`.

## A client with a slow token function never connected

**Found by** a model testing clients.

**Symptom.** With a token function that took 13 s, every call timed out, although each token was valid.

**Cause.** A gateway closes a connection without a token after 10 s. The client discarded the late token and requested another.

**Fix.** In all three libraries, a token goes to whichever connection waits for one.

**Cost.** None.

**Tests.** `failover.test.js`, `RetryTest` and `ClientTest.cs`.

## Responses to unreachable callers stalled a service

**Found by** a model testing clients, by reading. Unit tests of the JavaScript and Java libraries reproduced it.

**Symptom.** While `concurrency` responses waited for callers whose shard or executor was unavailable, the process claimed no request of any other caller.

**Cause.** `respond` returns whether a handler was waiting, so it awaits the calling object. The libraries counted a request toward `concurrency` until then,
which was also the only bound on a process's unanswered responses.

**Fix.** A request stops counting when its response is sent. Unanswered responses have their own bound: 1,024, or 16 MiB of JSON with their requests. Beyond it they count as before.
Their claims are still renewed, and `close()` still waits for them. A `respond` that replies before the caller does could not report a dead letter to `onError`.

**Cost.** A process can hold that much more, and in Java a thread for each such response. It serializes each response or request once more.

**Tests.** The last three of `queue-consumer.test.js`; `RetryTest.claimsWhileResponseAwaitsUnreachableCaller`.
