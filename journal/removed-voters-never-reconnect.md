# Two removed voters never reconnected

Found by a model testing changes of membership. All store nodes restarted while two holders of one shard were being removed. The
shard never had a leader again.

**Cause.** A node dialed a removed peer only after that peer had dialed in, so two removed nodes never connected. As voters, each
needed the report of the other to pass its recovery gate.

**Fix.** A removed node dials every member.

**Cost.** A removed node keeps dialing other removed nodes until it is stopped.

**Test.** `MembershipTest.removedNodesDialEachOther`.
