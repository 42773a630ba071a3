# An export turned `-0` into `0`

A model testing the operator's commands exported and imported an object whose state had `-0`. `Object.is`, `1 / x` and `Math.atan2`
tell it from the `0` that the object had afterwards. An edit of what `inspect` had printed lost the sign too.

## Cause

State shared its number format with arguments and results, which follow `JSON.stringify`.

## Fix

Exports and `inspect` write `-0.0`. Jackson would read `-0` as the integer 0. Arguments and results are unchanged.

## Cost

None.

## Test

`ObjectLineTest.keepsNegativeZero`.
