# Damage to a single replica's last batch

Version: 0.3.0.

Recovery drops a damaged last batch as a torn write, unless `log.synced` says that it was synced. That file was never synced
itself. With an older copy of it, one flipped bit lost an acknowledged write without an error.

| Option | Result |
|---|---|
| Refuse every damaged tail | Each power loss during a write would need an operator |
| Append a synced seal record after each batch | The seal usually shares a sector with the batch, so they are lost together |
| Treat a tail as torn only if a sector is zero | Segment files are recycled, so unwritten sectors have any content |
| Sync `log.synced` before acknowledging | Chosen for groups with one voter. It detects any damage, for a second `fdatasync` per batch. Other groups restore the batch from peers and pay nothing |
| Test whether one bit explains the CRC mismatch | Chosen too. It covers directories of earlier versions, and a marker that the disk lost |

A torn record of n bytes looks like a flipped bit with a probability of about 8n / 2^32, which is 2 in a million for 1 KiB, or
if its missing part differs from the old content in just one bit. The node then refuses to start until the marker is deleted.
For the same reason the bit is not corrected. The cost of the second sync was not measured.
