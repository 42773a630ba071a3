# Colliding JSON keys stopped Java consumers and commands

Models testing the clients and the operator's commands passed, as a player, an object with hundreds of keys of one hash code. A
Java feed consumer then failed at each delivery of that batch, a Java subscriber lost an event without a gap, and `inspect` and
`dead-letters list` failed.

## Cause

Jackson keeps keys in a symbol table that all parsers of a factory share, and throws once too many collide. Only the parsers of
calls and import lines had that check disabled. The Java client also discarded any unchecked exception from handling a message.

## Fix

The Java client, the commands and the admin routes parse without a symbol table. `object edit` also accepts keys and strings of
any length, which `inspect` already printed. The Java client replaces its connection if it cannot handle a message.

## Cost

Each parsed key is a new string.

## Test

`RetryTest.readsResultWithCollidingKeys` and `RepairClusterTest.commandsAcceptCollidingAndLongKeys`.
