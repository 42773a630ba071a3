# Gateway: threads, outcomes and slow clients

Version: 0.1.0.

## One thread from socket to socket

The gateway carries 40,000 commands a second from as many connections, beside the script executors. Vert.x was the other
candidate; it was not built. We use plain Netty because the node transport already runs on Netty loops, so a client's
socket and the links to the shards can share a thread, and a call crosses no queue. Arguments are validated in one pass of
Jackson's tokenizer and forwarded as the client's own bytes. Admin routes block on virtual threads.

`GatewayBenchmark` (in the gateway's tests) measures the gateway thread in front of an in-memory shard, whose cost is
included. On 2 vCPU AMD EPYC with G1, last three seconds of each run:

| Load | CPU per call | Of that, user mode | Allocated |
|---|---|---|---|
| WebSocket, 8 connections, 200 calls pipelined on each (under JFR) | 5.4-6.5 µs | 5.0-6.0 µs | 4.6 KB |
| WebSocket, 8,000 connections, one call each (under JFR) | 33-36 µs | 14-17 µs | 4.6 KB |
| The same without JFR | 22-26 µs | 8-10 µs | 4.6 KB |
| The same, Netty's leak detection off | 27-29 µs | 10-11 µs | 4.5 KB |
| The same, leak detection off and the pooled allocator | 16-18 µs | 7 µs | 4.5 KB |
| HTTP, 500 connections (under JFR) | 27 µs | 14-15 µs | 7.5 KB |

We had guessed "a few µs a call". That holds only with pipelining. With one call per read, the two system calls cost more
than all the Java code (on loopback, a write also runs the receiver's side of TCP), and the Java profile is flat: no
method has 6% of the samples. So 40,000 unpipelined commands a second need about one core. The leak detection and
allocator rows are single runs on a shared machine whose runs differ by as much, so they prove nothing and neither setting
was adopted. 40,000 connections were not measured: the machine allows 20,000 descriptors.

In `bench --scale 0.5` on a 32-core VM, with ten gateways at 2,000 commands a second each, a command costs about 104 µs of
gateway time, because nearly every message wakes an idle thread. Two profiles of about 440 samples each: reading and
forwarding requests 25%, sends to clients 18%, sends to stores 15-16%, handling replies 12-15%, `epoll_pwait2` 10-11%.

`experiments/paced-call-batches` holds the sends to stores for up to 1 ms. It was not measured, and not adopted because of
this estimate: with Poisson arrivals and three stores it removes 27% of those sends at 2,000 calls a second and 45% at
4,000. That is 4-7% of the gateway's time, of which the added timer wake-ups take back 2-3%, and it adds latency.

## Which error may be claimed

`unavailable` and `overloaded` promise that nothing ran. `PendingCall` has one flag, set when a write attempt ends without
a verdict, and one function that turns every "not executed" failure into `outcome_unknown` while it is set. Reads never set
it. After such an attempt the gateway retries the shard's refusals until the timeout instead of reporting them.

A gateway never refuses an unknown, forbidden or disabled method by itself. It sends a lookup, because the call may be the
retry of one that an older release executed, and because its manifest may be older than a `deploy` that has returned.
Refused subscriptions use the same lookup for the second reason. The price is a round trip per refusal.

The digest stored with a call ID hashes the JSON value, not its bytes. A byte hash is simpler, but Java's `Map.of` iterates
in a different order in each JVM, so a service that retried after a restart would get `call_id_conflict`.

## Slow clients

A limit per connection cannot bound memory: 1 MiB of arguments times 40,000 connections is 40 GiB. Pausing reads while
output is unsent deadlocks a simple client that writes all its requests before reading. So each loop has one budget for
incomplete input and unsent output, and closes the largest holders when it is exceeded. Only connections above 16 KiB are
tracked. Events are skipped for a connection with 2 MiB unsent, and reported as one gap.

## Defects found by rereading

- **Reconnect loop in both clients.** They left a worker on `gateway_unavailable` and reset their backoff on any success.
  With one shard down, every worker gives that answer while other shards succeed, so every client would have reconnected
  without pause. The count now resets only after a connection has lasted 5 s, and a client that has tried all workers stays.
- **Free replays.** A player could request all of an object's retained events with each `subscribe`, at the cost of one
  request. Replayed bytes now count against its rate limit.
- **Long timeouts.** With `timeoutMs` of 300 s, seven players could have held all 100,000 pending calls. A player's timeout
  is now at most 10 s.
- **Decoded input was not counted.** An 18-byte pipelined request becomes several hundred bytes of objects, so the budget
  undercounted them. Each queued part now counts 256 bytes more.
- **A slow download looked stalled.** Netty's count of pending bytes falls only when a whole buffer is sent, so a large
  response that took over 30 s would have been cut off. The buffer's progress is now subtracted. This one has no test.

## A race in a test

`HttpApiTest.streamsEventsAndReportsGap` failed under Maven. The fake store numbered an event in a queued task, so the
subscription could overtake an event that the test took to be in the past. The gateway's output was right for that order.
`emitEvent` now returns only once the event has its number; the assertion is unchanged.
