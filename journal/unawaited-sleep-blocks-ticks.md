# An unawaited sleep stopped an object's ticks

**Found by** a model testing scripts.

**Symptom.** A tick with a timeout, `Promise.race([call, ctx.sleep(10_000)])`, ran 3 times in 30 s instead of 15.

**Cause.** The next tick waited until the previous tick's handler had ended, and a handler lasts while any of its operations is outstanding.

**Fix.** The next tick waits only until the function has returned or thrown. The activation keeps the ID of that one handler, so a late
step of an earlier tick cannot release a later one. A load finds the ID among the handlers that have not replied.

**Cost.** The handlers of such ticks now overlap. While an earlier one is open, `ctx.destroy()` is refused with `busy`, as for any other
handler; `ctx.destroy({whenIdle: true})` is not.

**Tests.** `TickCatchUpTest.returnedTickWithOutstandingSleepDelaysNoTick` and `endOfEarlierTickHandlerStartsNoTickDuringLaterOne`.
