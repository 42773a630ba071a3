# How a client leaves a silent worker

Version: 0.2.0.

**Problem.** One rule, "reconnect after 4 s without a message", failed in both directions. A player on a paused worker waited up
to 4.7 s. A 600 KB result at 1 Mbit/s takes 4.8 s, during which a browser reports nothing, so it never arrived. Handshakes were
aborted after 5 s, so a backlog longer than that would sustain itself.

| Option | Result |
|---|---|
| A shorter timeout | Every pause of 1 s would move all of a worker's players |
| Double the timeout at each reconnection | The large result arrives, after three wasted downloads |
| Keep the old connection for its responses, and resend on a new one | Two downloads share the slow link |
| Open a second connection after 1 s, and use whichever answers first; let the server split large messages | Built |

Splitting is requested in `authenticate`, so other clients see no change. The JDK reports partial messages, so the Java client does
not need it. A ping waits behind an upload, so unconfirmed bytes extend the timeout, at an assumed 256 kbit/s.

With one load balancer URL, `gateway_unavailable` caused no reconnection; with 200 URLs and a shard down, it caused 199 in a row. The
number of URLs no longer matters: the first move is immediate, and later ones are 1 to 12 s apart.

Single runs on loopback, with two workers:

| Case | Result |
|---|---|
| TypeScript client; its worker gets SIGSTOP; a call to an object of each worker | Answered after 1,012 and 1,019 ms |
| 600 KB through a 1 Mbit/s proxy | TypeScript 5.9 s, Java 17 5.1 s; one connection each |

## From 1 s to 0.6 s

Once objects recovered in about a second, the client's timeout set a command's longest wait. The ping interval fell from 250 to
150 ms. That leaves 300 ms for a pong, which covers a 200 ms collector pause. An interval of 100 ms would not, and would add a ping
to about half of all commands at a median latency of 145 ms. Two rules keep slow links connected:

- The round trip is a maximum that decays by a quarter per response. The latest sample alone forgets jitter after one fast response.
- Only the search starts sooner. An unanswered `authenticate` still gets over 1 s, and the old connection over 4 s.

In one run on loopback, the TypeScript client's worker got SIGSTOP. Eight calls were answered after 0.64 to 1.02 s.

A worker that is cut off from the store but still answers pings is left only after 3 s, because it cannot tell that from an election.
