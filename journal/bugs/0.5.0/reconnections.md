# Commands that waited 15 to 30 s while the shards were healthy

## A slow gateway blocked the generator's other handshakes

**Symptom.** On separate machines, five gateways with 40,000 TLS clients were restarted 4 s apart. The first restart stalled commands for 1.5 s, and the third for 15.7 s. After a restart of everything, writes worked at 15 s, and the last player was connected at 31 s.

**Wrong guesses.** An overflow of the accept queue, whose retransmissions add up to 15 and 31 s; cold gateways; clients that abandon handshakes and repeat them. But 5 s into the stall, with about 19,000 players unconnected (inferred), the
restarted gateways' accept threads had been busy for only a third of their time. They used 0.45 to 0.6 ms per connection that they held, as in the first start, so few handshakes were repeated.

**Cause.** A generator thread runs at most 256 handshakes. Those with fast gateways end at once, so all 256 come to be with the slowest one, and every gateway then gets connections at its rate. One gateway's machine took 2.1 ms per handshake, with
its wait for a processor. That allows 2,400 a second on five gateways, or 17 s for all players. Once that gateway had stopped, the backlog drained at about 5,000 a second. Real players share no such limit.

**Fix.** In the benchmark only: a reconnecting player avoids a gateway that has its share of the 256. In `ConnectionGroupTest`, with one of two remaining gateways stalled, 263 of 3,000 players reconnected in a second, and now at least 2,744.
Figures of reconnections from earlier generators are not comparable.

**What remains.** A gateway does its TLS handshakes on one thread, at about 1,800 a second on those machines.

## The 30 s at scale 10 were no timeout

[Those runs](../../measurements/0.5.0/scale-ten.md) had commands of about 30 s. We looked for a call that is lost until a timeout, and found none:

- The generator does not use the client libraries, whose default timeout is 30 s, and has no such timer. A gateway ends every call within 10.5 s.
- The one report that was kept has a continuous tail: p99 4 s, p99.9 11 s, and at most 28 s. It is the same for `getStatus` as for trades.
- During the third run's warm-up, the gateways had all 400,000 connections and 399,200 calls a second, also those that had lost most of their clients. Two of those four lost 1.7 and 2.4 cores to their hosts.

A player of the world sends one command a second, each after the previous reply. With replies of 1.3 s, its latency reaches 30 s after 100 commands. That fits the tail, and so do players that wait for a handshake as above. Which of them
caused the third run's missing 4% is not known, because its report was not kept. Phases now count `sent_late` and `slow_reply`, which tell a player's own backlog from one long wait.
