# The example game's 3D view

Version: 0.5.0.

**Problem.** Volatile state and spatial views had no real client, so nothing showed whether a game can be built on them.

| Question | Options | Choice |
|---|---|---|
| What a zone is | A separate region; or each existing room | The rooms, so the text and the 3D view are one game, and the worker that `demo` kills is the one under the player |
| Who has an entity | Signals that pass it on; or a frame that derives the entities from the durable occupants and inventory | The frame. A lost signal or a reset then needs no code. It reads every occupant ten times a second, which a large zone should not copy |
| Crossing a border | A signal; or the durable `go` | `go`, because a door can forbid it. The client may be 1.5 m past the border meanwhile |
| Shipping three.js | A CDN; a committed bundle; `npm install`; or the npm package from Maven Central | Maven. The build needs no Node.js, and the archive no network. That fixes the version at 0.181 |
| Browsers without a GPU, as in the tests | Lower quality; or fewer drawings | Fewer drawings. Movement is computed at the full rate |

**What it showed about the API.** `frame: updateEntities`, with an annotated function from another module, failed the type check: TypeScript checks such a member before it infers the state from `init`, against the
default type. The defaults of `defineObject` are now `any`. Each game must still write its own interpolation (45 lines in `track.js`), and must know that a resting entity gets no updates, and that a view is empty while no zone has the
player. Those stayed in the example, since a helper would be needed in three clients.
