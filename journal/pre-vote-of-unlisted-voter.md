# A lagging replica refused every pre-vote of a newer voter

**Found by** a model reading JRaft, in search of the cause of a group that once stayed without a leader after `node recover`.

**How it showed.** With scripted peers, a replica without a leader refused a candidate with a longer log. JRaft adds a voter that is up to
1,000 entries behind. If an election needs that voter, and its log does not list the only possible winner yet, the group never gets a leader.

**Cause.** JRaft grants a pre-vote only to the voters of the local log. Its real vote has no such rule, and neither has Raft.

**Fix.** A pre-vote depends on the term, the log and the absence of a leader. A removed voter is still refused, for its shorter log. It costs nothing.

**Test.** `RecoveredVoterTest.grantsPreVoteToVoterThatItsLogDoesNotListYet`.

**Not explained.** In the observed run the survivor had been a voter from the start, so this was probably not its cause. It had just added a
second voter on a machine where a start took 30 s, before [slow elections](slow-disk-elections.md) were corrected.
