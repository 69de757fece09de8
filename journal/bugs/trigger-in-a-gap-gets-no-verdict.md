# After a lost state, a trigger from a gap got no verdict

**Recorded** as the cost of [an earlier fix](lost-state-repeats-an-expired-verdict.md), and then shown in the simulator.

**How it showed.** A source's triggers 2 and 200 were `missing_event`, those verdicts expired, and the key lost its state. Trigger 3 then came for the first time, and got no verdict.

**Cause.** The home kept only each source's last trigger with an expired verdict, and dropped all verdicts up to there.

**Fix.** Only a trigger that was ready raises that number, since all before it had arrived. Those that are `missing_event` or `dropped`, or had no room, get a bit each (`shard/shedtriggers.go`), from format 5 on.

**Cost.** Such verdicts leave a row for each rule and block of 64 events, until the key expires. A trigger that had arrived, and whose instance was open at the loss, still has only the key's `state_lost`.

**Test.** `TestALostStateLeavesATriggerThatWasNeverJudgedItsVerdicts`.
