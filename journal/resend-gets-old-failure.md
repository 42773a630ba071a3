# A resend got the failure of an earlier attempt

**Found by** a model testing retries.

**Symptom.** A quarantine's error was delayed on its way to the gateway. A resend after the quarantine had ended got that error.

**Cause.** A gateway answers the resends of a call with its reply. That is right for a saved outcome, but not for a failure that left the call ID unused.

**Fix.** After a `retrySafe` failure, the oldest resend is forwarded, as after the shard's own refusals.

**Cost.** One more round trip for each such resend.

**Test.** `ForwarderTest.forwardsResendAfterFailureThatLeftTheCallIdUnused`.
