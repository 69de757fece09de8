# After one loss, the forwarder never delivered again

**Found by.** A tester of the HTTP interface. A tester of the edges found the case of a slow notice.

**How it showed.** With 15 s between runs, or a receiver that took 12 s over the notice, every run exited with 2 and delivered nothing. The cursor that `rove verdicts` prints after a loss failed in the same way.

**Cause.** A cursor past a loss stands at the oldest verdict, which is about to expire, and is held for 10 s. It was stored for a later run, which found a new loss.

**Fix.** Such a cursor is used at once. The forwarder opens its stream there, which holds the verdicts while the notice is delivered, and goes on in the same run. `rove verdicts --past-loss` does the same for a person.

**Cost.** The forwarder no longer exits at a loss, so a supervisor sees none. The notice and the log tell of it.

**Other ways.** A longer lease confirmed the cause, but any lease is shorter than some restart.

**Test.** `TestLossIsReportedOnceAndTheForwarderGoesOn` (internal/tools/forward) and `TestTheAdviceAfterALossWorksHoweverLateItIsTaken` (internal/cli).
