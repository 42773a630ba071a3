# Recovery after the sequencer's rewrite

Two runs with TLS on a slow 32-vCPU machine. Each cell is the time until writes succeed, then until no stalled command is open. Neither had a violation.

| Fault | Scale 0.5, 10 workers | Scale 1, 20 workers, out of CPU | Target |
|---|---|---|---|
| Worker killed | 1.33; 2.55 s | 2.96; 9.86 s | 0.6 s |
| Worker silent | 1.69; 2.64 s | 2.64; 7.68 s | 1.5 s |
| Auction house's worker killed | 1.15; 2.45 s | 2.47; 5.73 s | 1 s |
| Leader killed | 0.83; 1.50 s | 1.14; 4.02 s | 0.5 s |
| Leader silent | 1.37; 2.49 s | 2.05; 5.22 s | 1.5 s |
| Leader and a tenth of the workers killed | 2.05; 3.58 s | 3.58; 10.54 s | 2 s |
| Unaffected commands after a killed worker, p99 | 930 ms | 4,719 ms | 50 ms |
| Hot swap, p99 | 791 ms | 3,310 ms | 50 ms |

Every target is missed. What changed is that the cluster returns to its full rates after each fault, and that no command fails.

## Where the time goes

- **A killed worker.** On [200 workers](fleet-runs.md) the lease expired after 0.34 to 0.61 s, and the benchmark's 20,000 probes need 0.33 s. The rest is reading
  logs, placement and cold activations, which we did not separate. The players of the killed gateway take 1.2 s longer than the writes.
- **A restart of everything** at scale 1, in a third run that was already behind. The stores started after about 4 s, and the shard had a leader
  6.5 s later; 0.2.0 needed 24 s to open and replay. Writes succeeded only after 35 s and all objects ticked after 46 s, on 20 cold workers that
  shared a saturated machine. At scale 0.5 both took 25 s.

## Not built

One command that expires a registration and names the successors, logs sent by followers, and attaching with hashes of the leases.
