# `object edit` dropped a suspended handler's changes

A model testing the operator's commands edited a player's name while a handler held a reference to one of its skills. The handler
then burned gold and replied with level 2, but the saved level was 1.

## Cause

An edit replaces every container of the state, so the handler changed a detached one. Edits under suspended handlers were refused
only in quarantine.

## Fix

An edit is refused with `handlers_suspended` whenever the object has one, as a migration waits for them. Applying the edit as a
difference was rejected: it cannot tell which container of an edited array a handler's reference should follow.

## Cost

The operator must wait for a long handler, or cancel it.

## Test

`RepairClusterTest.refusesEditWhileAHandlerIsSuspended`.
