# Bugs that the third independent check of 0.5.0 found

## A revived item named a wrong holder

This had been a lead from reading. It takes three shards: two initiators on the first move an item twice between holders on the second, while the link to the item's
shard is down. The last holder destroys the item, and `object restore` revives it with a move count one above the item's own, which lacked both moves. When the link returned, the second
move outranked the revival. The item named a holder that did not list it, and `audit` reported `wrong_holder`.

A destruction's settlement now tells the item its holder's move count, which covers every earlier move. `ObjectRestoreTest.revivedItemIgnoresMovesThatWereInTransitAtItsDestruction` failed before.
