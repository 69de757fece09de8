# Checking the log

**Problem.** The quorum protocol was written in one go, and only the simulator exercised it. That runs the whole node, so a failure takes
long to read. The earlier models checked designs that differ from what was built:
the real one has Raft's log matching, spares with only a suffix, a list of past epochs, and restarted disks that still give evidence.

The model has since had [two shards and partial syncs](rounds.md#checks).

## Options

| option | for | against |
|---|---|---|
| A separate model, in TLA+ or Go | Small states, so it can try every interleaving, to many millions of states. | It drifts from the code, and leaves out pages, checkpoints and timers. Not built. |
| The real code, every interleaving of single messages | The strongest claim. | We guessed 10^8 states for one takeover and one epoch change among five, at some thousands a second. Not built. |
| **The real code, in rounds** | No second protocol to keep true. Scripts, random runs and the search share one language, so any failure is a script. | Shallow: two to five events. |

We chose the last, in `internal/verify/logmodel`. It drives the real `replication.Node` and the real planner. A round is one event on any node,
and then any number of steps among any set of nodes. Messages to the others stay in the network, and may arrive in a later round. A state
is reached by replaying its commands, since the real structures can't be copied, and is recognised by a 64-bit hash that reflection takes of all of it.
Every final state must also heal. Random runs go deeper: 150 commands on two to seven nodes, with single messages lost, repeated and reordered.

None of the five faults below is in the rules of consensus. They are in the parts that a separate model would have left out.

## What was searched

At `2af467b`, on four cores of a busy machine. States are those at the ends of rounds. "Reboot" is one node with a whole, an old or an empty disk.
"Power cut" is all nodes, with at most one bad disk. "Down" and "up" are the control group's word, and the node goes on running. No search found a fault.

| nodes | rounds | states | seconds |
|---|---|---|---|
| 2 to 5 | the ten shapes in CI (on two cores) | 35,046 | 7 |
| 5 | write, campaign, write | 340,159 | 45 |
| 5 | write, reboot | 40,449 | 4 |
| 5 | write, power cut | 11,452 | 2 |
| 5 | write, down | 15,930 | 2 |
| 4 | write, campaign, reboot | 675,591 | 63 |
| 4 | down, write, campaign | 239,177 | 23 |
| 3 | write, campaign, write, campaign | 47,535 | 4 |
| 3 | down, write, up, reboot | 256,583 | 31 |
| 2 | write, down, up, campaign, power cut | 5,244 | 1 |

At `ce550b4`, 75,000 random runs passed, with 1.35 million commits, 542,000 elections and 8,800 state recoveries. So did 25,000 that restore any number of
disks, with 8,376 resets. Those check only that no node panics, and that the keepers end with the same tables. CI has 1,000 of each.

## What it found

| fault | found by | script |
|---|---|---|
| A trim that applied no entry deleted pages, and did not mark the log to be saved. After a checkpoint and a restart, the leader panicked when a member needed them. | reading, then random runs | `trim_is_saved` |
| A log that was dropped again during the replay stayed in the table of saved logs. It came back after the next checkpoint, without its tables. | random runs | `drop_is_saved` |
| The leader took the watermark as told once it was sent. If that message was lost, a member could answer for entries without it. | reading | `watermark_survives_loss`, `watermark_is_resent` |
| With two witnesses, during a move, three keepers were prompt and no spare was asked. Commits waited for a stalled backup, the only second copy. | reading | `needs_two_copies` |
| After an outage, the usual time for an answer was the outage's length. Probes, spares and takeovers then waited three times that. | random runs, as a shard that did not heal in 30 s | `probe_after_long_stall` |

Our first mend for the watermark told it again after each probe. That still fails if a member has the resent entries from a late original, and the message
that resends them is lost. Now every message carries it until the member has answered for a later entry.

One alarm was false. The model showed an inherited entry committed with one whole copy, where a witness had got the change and was then made a holder.
That does happen. But no host is answered for such an entry until the new leader has logged the state again (`restate` in package `shard`).

## Does it notice broken rules?

`TestMutants` builds the code with one of 22 rules taken out, through the go command's `-overlay`, so the product has no switches for it.
At the sizes in CI:

| check | mutants caught |
|---|---|
| the search | 10 |
| random runs | 19 |
| the scripts | 22 |

So the search is the weakest of the three, and its clean result should be read that way. Many counterexamples need three or more events.
The case of Raft's figure 8 (`needs_own_ballot`) needs three elections and an entry that fills a message. Neither the search nor 5,000 random runs
reached it, and we wrote it out. We wrote most of the other scripts afresh too, after reading the shrunk counterexamples, so that each tells one story.

## What is left out

- Within a round, messages arrive in waves, in the order of sending, and disks sync at once unless a fixed command stalls one. Only random runs and scripts do otherwise.
- There is one shard, so nothing shows groups competing for one peer.
- The duties of package `shard` are rewritten in small. Tables are a list of names, a copy is one step, and state recovery always ends at once.
  Large states, `restate`, `Rewrite`, founding and the import of old disks are not there. The simulator has the real package.
- The control group never fails or forgets, and learns of a restart at once. There are no zones, and no node leaves for good.
- A power cut loses all unsynced records, and never only some.
- Safety is checked with one bad disk at a time. By reading, two empty disks count as merely restarted once a leader has written to them.
  If that leader is then lost for good before its epoch has started, its successor goes on after 10 s, and may lack a commit. That takes the loss of three disks.
