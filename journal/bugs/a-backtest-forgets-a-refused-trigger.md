# A backtest counted a refused trigger from its retry

**Found by.** A tester of the archive.

**How it showed.** Triggers were refused after a node's pause of 6 s, and sent again in a body that stated a younger event's age. The backtest passed every answer that came 6 s into a limit of 3 s, where the cluster gave `overdue`.

**Cause.** The host dates any retry by the refused try, but the trace log did so only for one that stated no age.

**Fix.** The log recalls the stamp of every event.

**Cost.** While a node remembers refused tries, each event with an age takes one more lookup. At other times it takes one atomic load.

**What is left.** The log may still date a retry before the host has noted the refusal. Only a log of commits would end that.

**Test.** `TestARetryCountsFromARefusedTryWhateverAgeItStates` (internal/storage/tracelog).
