# Volatile state, signals and spatial views

Version: 0.5.0.

**Problem.** In a studio trial each move was a replicated call. 1,000 players at 10 Hz completed 74% of their moves, downloaded 55 KB/s each, and
their events evicted the shard's chat. Figures of the result are in [the measurements](../../measurements/0.5.0/volatile-state.md).

## Choices

Only the chosen options were built. The others were rejected by reasoning, and have no measurements.

| Question | Options | Choice |
|---|---|---|
| How a gateway finds the owner | A new request and push in the leader; or a watch whose value is the owner's address and epoch | The watch. It already gets the object an owner, keeps it active, is delivered to each new owner and follows a range move. The store has no line of code for volatile state |
| Ends of a direct link | Process to process; or gateway thread to executor | Threads. A signal then crosses no thread inside either process. The cost is more connections and smaller batches in a large fleet |
| How `ctx.signal` reaches another object | Routes in each executor; or the worker's own gateway | The gateway, so routing exists once. A signal to the sender itself stays in the executor |
| How a handoff carries the state | Through the leader, with the release and the grant; pushed by the old owner; or fetched by the new one | Fetched. The releasing record names the old executor, so the pointer travels with the log, across shards and elections too, and megabytes never enter a leader's heap. A committed pointer also proves that all that the state shows is committed. The pause grows by one round trip, and by a handshake on a new link |
| Representation | Plain JavaScript objects; or a second state tree | The tree. It has undo, size limits, change tracking for views, and survives a hot swap, which changes the JavaScript context |
| What a durable handler reads | A copy of everything; an explicit `read(path)`; or a proxy that copies what is read | The proxy. A `pickUp` that checks one position among 5,000 logs under 400 bytes. Copies are frozen, so that a write fails instead of being lost |
| When an output may leave | When its batch is acknowledged; or also after a further record | After a reconnect a leader acknowledges batches before it revokes the leases of rejected records, so the gate then writes an empty record and waits for that. A new watch does too, which makes its first value current without trusting a clock |
| Views of an object with volatile state | Only those that read it go direct; or all | All. The gateway cannot know what a view will read |
| Hot swap | Reset; keep; or keep and add | Keep and add the missing top-level properties. A reset would make every deployment a visible jump, and keeping alone would break a release that adds a collection. A migration resets, because it declares a changed shape |
| Idle objects | Frames keep them active; or only use does | Only use. Otherwise every zone that was ever visited would run until a failure |
| Phase of frames | Spread like ticks; or aligned on the cluster's clock | Aligned at first, and now [swept along x](frame-phase.md). A client near a border then gets one message per frame, and a neighbor's move does not wait for a second frame. The burst is cut into slices of 48 clients |
| A spatial view's entities | A tracker of their own; or the evaluation of a view with another encoder | A view. Any function can then supply them, and reads, limits and errors work as for views. A frame costs one comparison per unchanged entity |
| The center | A watcher's argument, checked by a script; or the entity with its subject | The entity. Workers keep nothing per watcher, and a client cannot choose it |
| Crossing a border | A protocol between the zones; or a delay of removals in the gateway | The delay, of two frames and 50 ms, with one identity per ID across zones. A true removal is that late too, but only in a zone with neighbors |
| Client API of spatial views | Callbacks for enter, move and leave; or `watch` with generated patches | `watch`. Each client needed only a decoder of 80 lines |
