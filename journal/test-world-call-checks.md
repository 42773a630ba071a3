# `createTestWorld` accepted calls that a gateway refuses

A model testing scripts made a player's call with the ID `order-1`. It passed in `createTestWorld`, and `dev` refused it.

## Cause

The test world passes calls to the forwarder directly, after the point at which a gateway checks names and a player's call ID.

## Fix

It calls the gateway's own checks.

## Cost

A script test that gives a player a call ID other than a UUIDv7, or a subject that is no object ID, now fails.

## Test

`test-world.test.js`.
