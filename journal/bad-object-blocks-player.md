# One defective object blocked a player's calls to all others

**Found by** a model testing the players' overrun budgets.

**Symptom.** A player broadcast four times to a guild in which one member's state made the method overrun. The healthy members got two messages.

**Cause.** The first version of the player's budget had 2 tokens for all objects, which one object could take.

**Fix.** A player has 1 overrun a minute on each object, and 5 on all. Each is half of the shared budget, and it takes five defective objects
to stop the player elsewhere. The error names the player.

**Cost.** One overrun stops that player's use of the function on that object for a minute.

**Test.** `OverrunBudgetTest.defectiveObjectsDoNotAffectAPlayersCallsToOthers`.
