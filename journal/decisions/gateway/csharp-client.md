# The C# client

Version: 0.2.0.

**Problem.** A Unity studio had to implement the WebSocket protocol itself, including the rules that make a retry safe.

| Decision | Options | Choice and reason |
|---|---|---|
| Behavior | A simple reconnect loop; a port of the TypeScript client | The port, with the same constants. The simple loop is what the other clients began with, and it failed behind one load balancer URL, on slow links and on slow handshakes |
| Concurrency | Locks; a thread; an exclusive task scheduler | The scheduler. An `await` resumes on it, so the TypeScript logic carries over, and no thread is idle |
| Callbacks | A `Poll()` for `Update`; the creating thread's `SynchronizationContext` | The context. Unity's API works only on its main thread, and a forgotten `Poll()` fails silently. The token function runs there too, for `UnityWebRequest` |
| JSON | `System.Text.Json`; our own parser; Json.NET | Json.NET, which Unity ships |
| Large messages | `acceptsParts`; reading 8 KiB at a time | The second: unlike a browser, `ClientWebSocket` returns a message in pieces |

Three defaults would have changed values silently. Json.NET rewrites strings that look like dates and sends `NaN` as a string, and
the UTF-8 encoder replaces a lone surrogate. The first is turned off, and the others fail the call. Each has a test.

The test runs on Mono, from which Unity's runtime derives, with a one-thread context in place of the engine. It pauses and then kills
a worker while 16 counters are incremented, and compares every reply and event. Unity and IL2CPP were not run. The TypeScript client's
virtual-time tests of slow links, slow handshakes and `gateway_unavailable` have no C# counterpart.
