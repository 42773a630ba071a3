# The control group: long polls, soft heartbeats and relayed commands

Version: 0.1.0.

The control group has to reach up to 1,000 workers with configuration and operator commands, and must stay off the call
path and the failover path.

## Options

| Problem | Chosen | Rejected, and why |
|---|---|---|
| Distribute configuration | A long poll over the router's request path, which already repeats a request to each new leader | Push messages need their own resubscription logic. Plain polling adds its interval to every deployment |
| Node liveness | One heartbeat a second into the leader's memory. Only a changed registry entry is logged, in at most one batch a second | Logging heartbeats is 1,000 entries a second for data that no promise depends on. With no log at all, a dead node disappears from `cluster status` at the next election |
| `top`, `logs`, preload, drain | The leader relays the command through the open long polls and gathers the results | HTTP between workers needs a mesh, reachable URLs and a second trust path. Sending logs with every heartbeat costs when nobody reads them |
| Cluster-wide percentiles | Heartbeats carry counts for 22 fixed buckets, which add up exactly | Averaging each node's percentiles is wrong |
| The first admin token | A worker writes one to an owner-only file, signed with a key that the leader generated | A key derived from the node secret could be revoked only by restarting every node |

The rejected options were not built, so none of them is measured.

## Details that matter for correctness

- The router repeats requests, and adding a release is not idempotent. Each change has a random ID, and the state
  machine keeps the last 4,096 results. The same table stops a repeated `ticks pause` from undoing a later `resume`.
- A settings change is answered only when every shard has committed it. That is why a call sent after `deploy` runs the
  new release even through a gateway with old configuration. The price: with one shard down, `deploy` ends in
  `outcome_unknown` although the other shards have switched.
- `stateVersion` is compared with the highest version ever activated for the type, not with the active release.
  Otherwise removing a type and adding it again would lower it. It is checked again at activation, because two
  deployments can pass the first check together.
- A dead letter's retry and its deletion are two commits. One fixed call ID would return a saved failure forever, and a
  fresh one could apply the message twice. Retries therefore use numbered call IDs, and take the next number only after
  a saved failure. A lookup cannot tell an unused ID from a saved `not_found`, so it is made with a different request,
  and `call_id_conflict` means "used".

## Evidence

`ControlGroupTest` runs the production code on simulated consensus: 400 deployments, with an election or a store restart
during each of their 800 changes, give consecutive numbers, and every shard has the release when the reply arrives. With
1,000 simulated workers, the one that died is still listed as down after an election. The leader's CPU cost with 1,000
real workers is not measured here.
