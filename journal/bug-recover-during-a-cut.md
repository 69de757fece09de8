# `rove recover` during a cut gives up the other side (open)

**Recorded** by the project (R11). Monitors that no disk knows vanish with their verdicts, and a repeated event is judged again. Run during a cut, the command makes a second cluster until that heals.

**What holds now.** Such a key is marked before its second verdict (`TestKeyThatARecoverLostIsMarkedBeforeItsSecondVerdict`). One way around that mark [is closed](bug-birth-across-reset.md),
and nodes that return [forget lost rules](bug-thawed-nodes-keep-lost-rules.md).

**Why the rest is open.** Nodes that hear no majority get the same messages whether it is dead or cut off, and the command is the operator's word that it is dead.
After the cut both sides may have given verdicts for one instance, so their logs can't be merged. No fix was attempted in code.

**Test.** `TestRecoverDuringACutKeepsTheOtherSidesVerdicts` is expected to fail.
