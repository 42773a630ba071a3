# Bursts of TLS connections

Version: 0.2.0.

**Problem.** A worker's death moves 2,000 TLS players. Their handshakes ran on the loops that serve established connections, and
the p99 of unaffected commands rose to 2.8 s.

All figures are single runs of `experiments/tls-handshakes`: one process opens all connections to one worker at once, while
another pings on an established one. ECDSA P-256, C1 only, on 2 vCPU shared with the clients and with unrelated builds.

## Provider

| Provider, in a new JVM | Connections | CPU of the handshake thread, each |
|---|---|---|
| JDK | 500 | 7.2 ms |
| BoringSSL (`netty-tcnative`) | 2,000 | 0.43 ms |

C2 would narrow this, but handshake code is cold when a burst arrives. Netty's own project maintains this binding; Conscrypt and the
Corretto provider were not tried. Netty selects it for connections between nodes too.

## Thread

Netty's delegated tasks would not move BoringSSL's key exchange off the loop. So a connection stays on the listener's own loop, and
is registered with a serving loop afterwards.

| Design, 2,000 connections | Ping p99: first burst of a JVM | Second burst |
|---|---|---|
| Move each connection when its handshake ends | 387 and 244 ms | 245 ms |
| Move it when its first request arrives, 16 at a time | 586 ms | 42 ms |

We had expected the first design to suffice. But starting a connection cost the serving loop 0.33 ms, and the clients can send
hundreds of upgrade requests within one iteration. The first burst of the second design began right after a deploy, on a saturated
machine; its 586 ms is not explained. In a fleet, the burst is divided among the surviving workers.

## Key check and reload

Building a context does not compare the key with the certificate. `ReloadingCertificate` completes a handshake in memory, which
works for every key type and needs no PEM parser of ours. It compares the files' bytes when a connection arrives, at most once a
second, which also follows the symbolic links that Kubernetes and Certbot replace.
