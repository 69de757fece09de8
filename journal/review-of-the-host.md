# A review of the host

**Problem.** Watermarks, the ferry, lanes, kept events, references and cuts all went into `host` within days. We expected that they had left older special cases behind, there and in `watermark`, `routing` and `forecast`.
And `host` went on after any mistake of its own.

**Result.** Little was needless. The simulator's short tests alone run 95.6% of these packages' statements. Nearly all of the rest is bounds on memory, bad input, or paths of the long tests and of real nodes.
Every counter is shown to users. About 75 lines went, where we had hoped for hundreds.

## What went

| what | why |
|---|---|
| An operation gave up its place by age alone, just after another was overtaken. | It [stood in for silent shards](overload.md#each-old-mechanism-alone), which have since come back as stalls. Over 16 seeds of `TestLastingStallDelaysNoHealthyKey`, a healthy key waited at most 7.5 ms with it and 7.9 ms without. |
| The limit shrank by one for each operation that had no answer for 3.5 s. | It is left over from giving up. Late rounds cut the limit anyway, and an idle round resets it. Four seeds of both floods gave the same times without it. |
| Four tables by shard, two of which had the same times | They are one. |
| Second paths to ready parked operations, to move a fold to the background and to empty a buffer | Each is written once. |

## What stayed

We switched twenty mechanisms off together, and ran 179 of the simulator's tests. Eight failed. We matched those to mechanisms by their subjects, and tried eleven switches alone on the packages' own tests.

| mechanism | why it stays |
|---|---|
| a host's weight by its lag | We guessed that longer pending timeouts in a backlog had replaced it. But the host that others wait for got 1,986 events in place of 12,672. |
| warning the last host of a new leader | A verdict waits for a deferred commit at a stalled home. Nudges cover only the ferry. |
| the memory of nudges that came before their events | An awaited event takes the ferry. It is probably also why the slowest verdict rose from 5 ms to 60. |
| reassuring senders, a letter's stand-in, several questions in a fetch, and ending a fetch's rest | Each has a test that fails. |
| rests in the limit's target, its probes at each tick, and readying parked operations at once | Each fails a test of `host`. |
| spaced reminders, no ferry among distant nodes, bypassing the express, and detours through the leader | None of those 179 failed for them. They are for hundreds of nodes or several cut links, which we did not measure. |
| handing a stalled shard's events back to streams | It serves [real clients' windows](bugs/stalled-keys-stop-a-clients-healthy-keys.md). We did not run those without it. |
| word of a commit that may be a retry | No test failed, but without it a refusal holds its key's other deadlines for its whole 6 s. |
| slow rounds while shards are named, and a registrar's reply with an earlier stamp | No test failed. The first saves traffic, and the second gives a stamp one more holder. Each is a line or two. |

We also kept the results of slow posts, which [a large body needs](refusing-only-at-admission.md), and the allowances for digests and states of earlier releases, which disks still have. `forecast` had nothing to delete.

## Invariants

`host/invariants.go` lists them. The one that guards data is that an event is acknowledged only for the commit or delegation that had it. Events leave an operation's list while a commit is in flight, and until now only their positions tied them to it.
That check takes 8 bytes for each waiting event. Each of the others is a comparison, and none walks a table.

All are about the host's own books. Three tempting ones are not checked, since something outside can break them:

- A state that is unreadable or at odds with its pieces can come from a damaged or restored disk. To stop would let one key end each node that it hops to.
- An answer for an unknown version can be late, or meant for an earlier process.
- Stamps and versions can go back, with cluster time or after a restore.

`TestNothingThatHomesAndSendersDoStopsAHost` answers a host with any version, state and delegation that it has ever had, among steps of its clock and changes of the view. It found nothing, and it does not reach fetches of pieces.
Two planted bugs acknowledge events that came after their commit, and forget a kept one. The simulator's random faults stopped a node for them at seeds 32 and 20.

## Two tests of the transport

`TestUrgentFramesGoRoundBulk` and `TestFramesArriveInOrderOverOneConnection` had failed once under the race detector. With eight copies on one core, 17 of the 28 cases that ended failed, and the logs had as many connections that timed out.
Linux applies `TCP_USER_TIMEOUT` to a closed window too, and the reader of a frame of 64 MiB had stood still for 2 s.

A node is meant to drop such a connection, and the protocol sends again what was lost. But both tests are about one connection that lasts. They now set a longer timeout, and all 32 cases pass under the same load.
