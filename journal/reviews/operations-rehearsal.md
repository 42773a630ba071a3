# Rehearsing the operations manual

Version: 0.1.0.

A manual that nobody has run is a guess. `deploy/rehearse.sh` runs its procedures with the same commands and environment
variables, on 3 store and 2 worker processes with TLS. It took 101 s on 2 vCPUs, so it is not part of `bin/test`. It runs
no load and no systemd; the units have not been started by a service manager.

Every procedure gave the expected data on the first run. Reading the output found two other things:

- After the lost majority, `cluster status` listed five replicas per shard. The node registry keeps a dead store node's
  entry so that it shows as down, and nothing ever deleted it. The control leader now drops a store node that is down and
  no longer among the members that the store announces. `cluster up` had the same kind of fault: it would have restarted
  a removed node, so `node remove` now also deletes it from the local settings.
- A worker that gets SIGTERM while the store has no quorum can wait the full 20 s drain timeout, because it cannot
  release its objects. This is left as it is: the same wait lets a drain outlast an election.

## On separate hosts

Loopback hides what a deployment has: other addresses, host names in certificates, an unprivileged user, a read-only root
and `lost+found`. The script now gives each node a network and a mount namespace, and runs the `ExecStart` line of its unit
with its environment file, as the user `leasehold`. The units pass `systemd-analyze verify`. No service manager has started
them, because the test machine has none. The procedures passed in three separate runs on 2 vCPUs (109 s, 79 s and 130 s),
from an archive assembled without Maven, and without load.

| Checked | Result |
|---|---|
| Tokens signed by PyJWT 2.6 | Accepted. Refused when expired, above the key's role, or after the key's removal |
| The Java and TypeScript clients over TLS | Both work, and both refuse a certificate that does not name the host |
| Plaintext off loopback | The port gives no HTTP answer, and a node without certificates does not start |
| 600 consecutive calls by one player | 77 were `rate_limited`. A permanent and a future call ID were refused |
| Tokens, keys and the node secret | In no node's log, arguments or environment |
| A backup whose leader is replaced while it reads | Starts again and succeeds |
| Restore onto three store nodes | Passes `audit`. The old cluster's running worker does not join, nor its store node even with the new credentials |
| Prometheus over TLS, majority killed | `LeaseholdGroupWithoutLeader` fires. `promtool test rules` fires all nine rules |

Writing the script found three faults before it ran. `restore` refused a new disk as "not empty" because of `lost+found`. The
archive lacked `bin/create-startup-cache`, which the manual names. And Prometheus could not have verified a store node, because the
certificate names only the workers; the scrape configuration now sets `server_name`.

Of 54 variants of an import file, 42 were imported and exported with the values that Python's parser reads, and 12 were
refused with the line and cause. Three of those messages suggested Jackson options, which we removed. Of 23 variants of a
script, 21 ran; an empty file and one with terminal color codes were refused.

## Caveats that were faults

We reread the manual's warnings for wrong results under default settings. Besides import, export and `canReceive`:

- Players saw the text of script errors, which can quote state, and an operator's quarantine reason. They now get the code and
  the call ID.
- Paging through an inventory started again when the last item of a page had left. An activation now remembers where its
  last 256 pages ended. Storing that would make a query a write, so after a failover the restart remained until the [caveat review](caveat-review.md#inventory-paging).
