# Clients dropped the `reason` of errors

A model testing scripts revoked a subscription. The JavaScript client's error had the code `forbidden`, but not the documented
reason `revoked`.

## Cause

The JavaScript and Java libraries kept `reason` only in the error class of refusals.

## Fix

Every error has it, as in C#.

## Cost

None.

## Test

`retry.test.js` and `RetryTest.keepsReasonOfAnErrorThatIsNoRefusal`.
