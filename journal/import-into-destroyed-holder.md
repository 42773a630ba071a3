# An imported item named a destroyed holder

A model testing the operator's commands let an empty chest destroy itself after `import` had checked it. Its imported item could
then be neither moved nor destroyed, and `audit` failed for good.

## Cause

The item is written first and then notifies its holder. A destroyed holder dropped that message.

## Fix

The holder answers, and the item becomes an ordinary object without a holder, with its state and balances. The command fails and
names the line. Reserving at the holder first would keep the item tradable, but a killed command would leave that holder
indestructible.

## Cost

One more message type between objects. Such an item must be replaced by a script.

## Test

`RepairClusterTest.importReportsHolderThatIsDestroyedAfterTheCheck`. `importLeavesNoItemWithoutItsHolder` is expected to fail.
