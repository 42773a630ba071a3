# A limit on dead letters

**Problem.** Nothing bounded a shard's dead letters. A quarantined object that gets 5,000 sends of 1 KB a second would add 18 GB an
hour, until the disk stopped the world.

Only the last option was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Stop the senders | One broken type would stop every chain that reaches it, and a quarantine exists to prevent that |
| Delete the oldest | It needs an index by time, and a flood would erase the rare letter of a purchase |
| One limit for the shard, or one per object | A flood from one type, such as all NPCs, would leave no room for the others |
| A constant in the applier | After an upgrade, one replica has a letter in its checkpoint while another replays it, so they could differ |
| Drop new letters once a type has as many bytes as remain free; the limit is a log command | Chosen |

Scripts choose the type in an ID, so types are hashed into 1,024 buckets. Their sizes are in the shard's metadata; for an earlier
checkpoint they are counted when it is opened. The number of dropped letters is replicated, and has a metric, an alert and a log line.
Their payloads are lost, so a first alert fires at half of one type's share.
