# Senders were excused, though nobody had given them up

**Found by** a tester of doubt and deadlines.

**How it showed.** A program was lost with an event, and a later unsure trigger was `violated` with no mark. Five histories did that.

| history | cause |
|---|---|
| A node with no shards leaves | It sent no will, and its heirs took its names as excused. |
| A holder pauses, and leaves later | Its heirs had the names as excused since the pause, and its will passed over those. |
| A node is back just as the pending timeout ends | It excused its senders by its own clock, while the others never gave it up. |
| A node is lost, and the others stop before that timeout | Only a process that had seen the node count lost its span. |
| A node restarts while its sender is missing | The span began two timeouts before its end, though the wait had begun anew. |

**Fix.** [Whoever takes a name over awaits it](../a-sender-is-never-forgotten.md), from the time up to which it was heard. That time is now stored and deposited with it.

**Cost.** A node that returns late awaits its lost senders once more, unless their verdicts are stored.

**Tests.** `TestRandomFaultsForgetNoSender`, `TestDoubtWaitsForTheSenderOfANodeWithNoShardsThatLeaves`, `TestANodeWithAnOldDiskGetsItsSendersBack` and `TestInFormat6HeirsAwaitTheSendersOfANodeThatHasLeft`.
