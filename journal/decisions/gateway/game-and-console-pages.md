# The game's and the console's pages

Version: 0.2.0.

**Problem.** Stored data was right, but the pages misled. The game lost characters, showed old gold and kept absent players.
The console hid errors and drew an outage as a falling line.

| Decision | Options | Choice and reason |
|---|---|---|
| Presence | `quit` on `pagehide`; heartbeats; session hooks | A count of sessions. `pagehide` cannot know of a second tab, or reach a dead worker. Bots call the hooks' functions as methods, since service tokens have no sessions |
| Notices of sales | Private events of the auction house; a message to the player; `data` on the exchange's leg | The leg. `onReceived` emits the notice in the turn that adds the gold, so a refresh cannot see the old balance. Private events would subscribe every player to the busiest object |
| Room events | Open to all; `canSubscribe` | Occupants only. After a long outage, a resumed subscription can precede the player's return to the room and be refused, so the player emits `arrived` once the room has it, and the page subscribes again |
| Accounts | `sessionStorage`; one account in `localStorage`; one per name | One per name, saved before the first call and deleted by no error. A single account would prevent two players in one browser |
| Choosing an offer | Row numbers; item keys | Keys. A row's number changes when another player buys |
| Grouping errors | In the page; on workers by message; on workers by stack trace | By stack trace. A throwing tick overwrites the last 1,000 errors before the page reads them, and messages often contain IDs |
| Plots | A scaled `viewBox` and server times; pixels and the page's clock | The second. Scaling made labels 7 px high, and without responses the server's time stops |

**Not done.** A guest token lasts a day and cannot be renewed, because `/guest-token` has no credentials and so never issues an
existing player's token. The page says that the login has expired, and starts a new character when a name is submitted.
