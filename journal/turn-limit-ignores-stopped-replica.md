# A new leader's turn limit ignored a stopped replica

**Found by** a model reviewing [an earlier fix](turn-limit-after-node-remove.md), and then shown with five nodes on real sockets.

**How it showed.** One node had a heap of 110 MB, which allows entries of 7.6 MB. After the other four had restarted without it, the leader allowed 422 MB.

**Cause.** A leader knew only the heap sizes that peers had reported while it led. The stopped replica must later take every entry of its absence.

**Fix.** The heap size is part of a node's member record, which every node passes on and saves. The sizes have a file of their own, because an earlier
version could otherwise not decode `identity`, and would not name the format version when it refuses the directory.

**Cost.** One more file per data directory. A lost node with a small heap lowers the limit until it is replaced or removed.

**Tests.** `StoreNodeTest.entryLimitCountsHeapOfVoterThatStoppedBeforeTheLeaderStarted` and `MembershipTest.heapOfPeerCountsUntilItLeavesTheVotersOrReportsAnotherSize`.
