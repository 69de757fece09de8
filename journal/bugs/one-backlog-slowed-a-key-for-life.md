# One backlog slowed a key for life

**Found by.** A tester of the clients and connectors.

**How it showed.** After a connector's restart of one second, two of twelve busy keys took 11 records a second, and fell behind without end.

**Cause.** A home [holds an answer for 140 ms](clock-that-stood-still.md) if its own clock may have stood still. Once a key had had a backdated event, every answer counted as perhaps late. Under `log` a key has one event under way at a time.

**Fix.** For a backdated trigger, an answer is held only if that trigger's time ends within the second in doubt. One with its own time is not held for it at all.

**Cost.** The home looks through such a key's open instances for each live answer.

**Test.** `TestOnlyAnAnswerNearABackdatedTriggersTimeNeedsItsArrivalChecked`.
