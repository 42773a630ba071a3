# A limit on dead letters

Version: 0.3.0.

**Problem.** Nothing bounded a shard's dead letters. A quarantined object that gets 5,000 sends of 1 KB a second would add 18 GB an
hour, until the disk stopped the world.

Only the last three options were built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Stop the senders | One broken type would stop every chain that reaches it, and a quarantine exists to prevent that |
| Delete the oldest | It needs an index by time, and a flood would erase the rare letter of a purchase |
| One limit for the shard, or one per object | A flood from one type, such as all NPCs, would leave no room for the others |
| A constant in the applier | After an upgrade, one replica has a letter in its checkpoint while another replays it, so they could differ |
| Drop new letters once a type has as many bytes as remain free; the limit is a log command | Built first. It lost payloads, and the message of a purchase cannot be recomputed |
| Keep every letter, and begin no chain on a shard above 2 GiB | Built second. One broken type stopped a shard after 7 minutes at the rate above, and senders on other shards were not stopped at all |
| Keep every letter, and above 2 GiB stop the roots of the chains that add more | Chosen |

The executor writes the chain's root into each letter. The leader could read it from the consumed message, but would then blame an
object's ticks for a command's handler that fails after a sleep. `Backpressure` already stops roots on any shard.

Stopping a root at its first letter would close an auction house for one rare failure, so each root has a quota. That alone is no
bound, because each new object is a new root. Stopping whole types is a bound, but lets one player stop all others. So there are both
quotas, 2 and 128 MiB. The growth beyond the limit is then 128 MiB for each method of each type, plus the chains that had begun, per
release and term. The counts are not replicated, because they affect no result.

On real processes, a method whose sends all failed was refused after 2.03 GiB, and another method of its object still ran.
