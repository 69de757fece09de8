# Several nodes in one process kept all its processors

The suite found this: a test with six nodes in one process could store no rules for a minute. On four cores it failed at least 20 times in 40.

We first suspected founding, but three nodes in a process founded 1,483 clusters with no failure. The logs then showed dials on loopback that timed out, on an idle machine.
A node's loop keeps its processor while it waits, if the process has more than two. Six loops kept all four, and other goroutines ran only about every 120 ms.

A loop now keeps one only if that leaves more than half of them free. `rove node` runs one node, so nothing changes for it. The test is `TestClusterWithoutRulesGivesNoSureAnswerAndYields`.
