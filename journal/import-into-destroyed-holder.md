# An imported item named a destroyed holder

A model testing the operator's commands let an empty chest destroy itself after `import` had checked it. Its imported item could
then be neither moved nor destroyed, and `audit` failed for good.

## Cause

The item is written first and then notifies its holder. A destroyed holder dropped that message.

## Fix

Before it writes, the command sets a flag in the header of each existing holder of a new item. The holder's next owner sees it, and
refuses a destruction with `not_empty`. The command waits for a destruction that a holder had already agreed to, and checks its
holders again. It clears the flags once they list their items. A reservation in the holder's log was rejected, because it would
change the version of an existing object.

If `import --cancel` or a second import clears the flag of a running one, a destroyed holder answers the item, which becomes an
ordinary object without a holder. The command then fails and names the line. That alone was the first fix.

## Cost

Each such holder is reloaded twice. After a killed command it cannot be destroyed until the import is repeated or cancelled.

## Test

`RepairClusterTest.importLeavesNoItemWithoutItsHolder`, `importWaitsForAnUndecidedDestructionOfItsHolder`, `importReleasesItsHolders`
and `importReportsHolderThatIsDestroyedAfterTheCheck`.
