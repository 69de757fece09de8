# Floods of overdue verdicts held other keys up

**Found by** a second tester of the engine. Twelve keys had two million open instances each, and all became overdue together. Other keys waited 2.3 to 6.2 s at every node, in three runs, even once [loading such keys](loading-open-instances.md) was cheap. One such key cost them 0.14 s.

**Cause.** A tick's budget for deadlines counts keys, and a key may write a portion of 1 MiB at each look. No sender waits for those verdicts, so nothing slowed them down.

**Fix.** A key that still has verdicts due after a portion waits for its turn, and a node gives one turn each 100 ms (`shard/floods.go`). A key's first portion never waits, so ordinary deadlines are not delayed.

**Cost.** All of a node's floods together now come at the pace that one had, about 160,000 verdicts a second.

**Test.** `TestFloodsOfVerdictsTakeTurns`. Without the fix, eight large keys had all their verdicts before a small key's deadline, 400 ms after theirs.

**Rerun.** Three nodes and the senders shared three cores. Other keys waited up to 0.6 s, against 2.5 s for the build without the fix in the next run. A second run, beside the project's tests, gave 0.98 s, so such a flood is still felt.
