# Living processes are reported as vanished after a recovery

**Found by** a tester of restores.

**How it showed.** Two of three nodes were lost, and the operator confirmed the rules 45 s after `rove recover`, with a pending timeout of 30 s. All three client processes got a `*` verdict on `rove.process`, though they lived and lost nothing. Those verdicts were `state_lost`, with no service or time.
The simulator showed a second effect: doubt no longer waited for such a sender, which held its events.

**Cause.** Every node refuses streams while the rules await confirmation, but rounds go on, and the [roll call](../roll-call.md) counted every round as the sender's silence. The simulator's senders were never refused a stream.
The text was wrong because a marking shard marks a new key before its first event, and a key has only one mark.

**Invariant.** Silence counts against a sender only while it could have been heard. `TestSilenceCountsOnlyWhileASenderCouldBeHeard` failed in 7 of its 8 seeds before the fix. It also requires that the dead are reported.

| option | finding |
|---|---|
| Accept streams, and refuse only their events | A refused event ends its stream, and the refusal of a stream is what tells a program's operator to confirm the rules. |
| Stop the count, and resume it | A sender could have only moments left to come back in. |
| Begin the count again at the confirmation | Chosen. A dead sender is reported a pending timeout after that. Its notice could not be stored before the confirmation anyway. |

A process's notice is now folded before the shard's mark, which then adds no verdict.

**Other times at which a node takes no stream.**

| the node | finding |
|---|---|
| is alone, or its loop is stuck | It gets no results of rounds, so nothing counts. |
| is catching up | That lasts 3 s at most, and a start begins the count again. |
| has no leader | It takes streams. With three of five real nodes down for 45 s, no process was reported. |
| is stopping, has no room for a connection, or refuses the token | That is one node's or one sender's matter, and counts as being cut off. Otherwise a crowded node would never report a death. |

A restore from disks founds a new cluster, which knows none of the backup's senders. So it had no such reports, and has none for a process that dies before it comes back.

**On real nodes,** the tester's script reported 3 of 3 living processes before the fix, and none in two runs after. Three that were killed got `dropped`, with their services and times.
