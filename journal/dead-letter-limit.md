# A limit on dead letters

**Problem.** Nothing bounded a shard's dead letters. A quarantined object that gets 5,000 sends of 1 KB a second would add 18 GB an
hour, until the disk stopped the world.

Only the last two options were built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Stop the senders | One broken type would stop every chain that reaches it, and a quarantine exists to prevent that |
| Delete the oldest | It needs an index by time, and a flood would erase the rare letter of a purchase |
| One limit for the shard, or one per object | A flood from one type, such as all NPCs, would leave no room for the others |
| A constant in the applier | After an upgrade, one replica has a letter in its checkpoint while another replays it, so they could differ |
| Drop new letters once a type has as many bytes as remain free; the limit is a log command | Built first. It lost payloads, and the message of a purchase cannot be recomputed |
| Keep every letter, and begin no chain on a shard above 2 GiB | Chosen |

This is the mechanism that bounds stored messages, except that operators' requests pass, so that letters can be retried. It costs
availability: one broken type can stop a shard, after 7 minutes at the rate above, with an alert after a quarter of that time.
Messages from other shards still arrive, so for senders there the bound is the disk. Holding those back would also stop the
exchanges and responses that a retry needs.
