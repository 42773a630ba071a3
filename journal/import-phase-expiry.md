# A stalled import dropped a line and exited with 0

A model testing the operator's commands stalled the network of `import` for 8 s while it checked its file. A waiting call then
created a player of that file, and the command reported that the player had already existed.

## Cause

Shards end an import's hold on new objects after 6 s without a renewal, so that a killed command cannot stop the world. The next
renewal began the hold again, and nothing noticed the gap.

## Fix

The command measures the time from sending one renewal to the success of the next. If that reached 6 s before its IDs were
reserved, it fails before writing any object, and names those that exist. The shards cannot tell a stalled command from a killed
one, so the creation itself is not prevented.

## Cost

After such a stall the command also fails if the objects existed before, and must be run again.

## Test

`RepairClusterTest.importFailsIfAnObjectWasCreatedWhileItsPhaseHadExpired`.
