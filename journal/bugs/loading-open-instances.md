# Loading keys with many open instances still held nodes up

**Found by** a second tester of the engine, who took up what [the first fix](open-instances-stall-nodes.md) had left. Twelve keys had 9,999 triggers each under 200 `expect` rules.
When they moved to other nodes, other keys waited up to 2.65 s, and a node reached 1 GB.

**Cause.** A node loads a monitor on its loop, and did work and took 24 bytes for each instance. One load of two million took about 100 ms, and an iteration may load any number of keys.

**Fix.** An instance is now a number and two bits (`monitor/instances.go`). The instances of one record share all else, and records with the same text share one list of rules, so a load skips that text.
Answers whose verdicts were put off are read from the state as they are given (`monitor/answers.go`). Building the index of triggers can be stopped. The records did not change.

**Cost.** Finding an instance's trigger takes a binary search. Verdicts that were put off come by rule, and no longer by trigger. Triggers whose guards differ from the one before still take four bytes for each instance.

**Tests.** `TestALoadCostsByTheTriggerAndNotByTheInstance`: without the fix, a load of 400,000 instances took 26 MB. `TestEachOpenInstanceEndsOnceAndOnTime` checks random guards, deadlines, portions, loads and compactions against a plain map.

**Rerun.** Three nodes and the senders shared three cores of a very busy machine, with one run of each case. A load took 9 ms, or 26 ms once all were answered.
When the twelve keys moved, other keys waited up to 0.18 s, and the largest node reached 317 MB. While one key's two million instances became overdue, they waited up to 0.14 s.
