# `crypto` ignored the test world's seed

A model testing the clients got three different results of `crypto.randomUUID()` from three test worlds with one seed.

## Cause

An engine counted as deterministic only if it had no watchdog, and that of script tests has one.

## Fix

The engines of simulations and script tests mark their releases as deterministic.

## Cost

None.

## Test

The test of seeds in `test-world.test.js`.
