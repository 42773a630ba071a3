# A query got `not_found` during an import

A model testing the operator's commands queried an object whose line had not been written yet, and got `not_found`, which clients
do not retry.

## Cause

Only methods waited for an object that an import may create.

## Fix

Every request does.

## Cost

`inspect` of a reserved ID waits too, and ends in `unavailable`.

## Test

`ImportTest.queryWaitsForTheImportedObject`.
