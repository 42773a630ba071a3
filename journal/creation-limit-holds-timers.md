# An exhausted creation limit delayed `onDisconnect`, and its end woke nothing

**Found by** a model reading the session code. Another reproduced it in the simulator, and found the second symptom.

**Symptom.** While a type's creation limit was exhausted, an object that a timer had created got no `onDisconnect`. When the limit ended
after 10 minutes, its due timers still did not fire.

**Cause.** The limit stopped the whole schedule, which also has the timers of sessions, and scheduled no wake-up.

**Fix.** The limit is a pause with an end, like that of backpressure. Neither applies to a session's timer, and an object wakes for one that falls due within the pause.

**Cost.** A stopped object is visited every 5 s.

**Tests.** `SessionReleaseTest.endsSessionWhileCreationLimitStopsTimers` and `firesHeldTimerOnceCreationLimitHasEnded`.
