# Four wrong answers of the example game

Found by a model testing the pages. With 100 gold, a bid of 51 after one of 50 was refused. `inventory` showed old health. `list
helmet 1 000` listed for 1 gold. A double click on an exit moved twice.

**Cause.** Transfers are not netted, so the refund could not fund the bid. Health recovers without an event. Surplus words were
ignored, and every click counted.

**Fix.** The highest bidder pays the difference, `inventory` reads the status, a command with a price refuses surplus words, and
an exit ignores a double click's second click.

**Cost.** None.

**Test.** `example-game.test.js` and `game.test.js`.
