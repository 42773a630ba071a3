# One slow clock set the world's time

Found by a model testing the store. With one store node stopped and another an hour behind, `Date.now()` went back an hour, and a
timer of 30 minutes fired when the stopped node returned.

**Cause.** The leader counted an unknown clock as 0. That gives a safe lower bound for the expiry of call IDs, but workers took it
for the time.

**Fix.** `StoreTime` is the interval in which the median lies for any value of the unknown clocks. A worker keeps its time,
corrected or not, while that is inside the interval.

**Cost.** `Renewed` has one more field.

**Test.** `ClusterClockTest.keepsItsTimeWhileTheRemainingStoreClocksDisagree`, its neighbor, and `StoreTimeTest`.
