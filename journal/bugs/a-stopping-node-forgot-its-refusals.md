# A node that stopped on plan forgot the answers that it had just refused

**Found** by a tester's recorded runs, which had timely answers `overdue` beside planned restarts. A script then streamed answers with ages at one node, 0.6 s before their deadlines, and sent it `SIGUSR1`. All 34 that got 503 were `overdue`, though another node stored them after the `Retry-After` of 1 s.

**Cause.** A node that had left or was restarting held no deadline back, since it had "answered all its events". But it answers 503 for some tens of milliseconds after that, when no round waits for its word. The letters that once told of those refusals went with [ages](../ages.md).

| option | finding |
|---|---|
| Its silence holds all keys for 2 s | The script holds. But every departure made all timeouts 2.9 s late, and a large fleet has one every few seconds. `TestPlannedChangesOfNodesHardlyDelayDeadlines` failed. |
| The same, and its two heirs repeat its last word meanwhile | Chosen. Only the refused keys wait. With 5 and 30 nodes, timeouts were at most 0.2 and 1.1 s late. If the word is lost, or before format 6, the first option remains. |
| Close the listener in place of answering 503 | Not built. The sender has the same wait, and the keys of earlier refusals would still be lost. |

With the fix, all 31 such answers were `satisfied`. An answer that states no age still counts from its retry's arrival.

**Tests.** `TestADeadlineWaitsForAnAnswerThatAStoppingNodeHasRefused`, with and without the last word, and `TestATimeoutIsPromptWheneverARestartedNodeReturns`.
