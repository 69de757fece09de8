# Replicating a shard

**Problem.** A commit must be on a home, a backup and a witness, and the three must change without losing one, while
any of them may be paused or come back with an old disk. The options were weighed on paper; the simulator checked the result.

## A star, not a chain

A chain (home, backup, witness, each syncing before it passes on) takes 6 messages for a hop where the star takes 8, and
nobody downstream is ever ahead, so nothing is ever rolled back. But its three syncs are in series. The number that counts is
latency, and on a disk that takes 5 ms the chain would take 15. We chose the star, and pay for it with a tail of entries
that each member keeps apart from its tables until they are committed.

## The witness's tail holds the new bytes too

In a star the witness can be ahead of both holders after a power cut. With only keys and versions in its tail, that looks
exactly like two holders with slightly old disks. One must be rolled back and the other marked, and nobody can tell which.
Sending to the witness only after the home's sync would settle it, for a second sync in series. Instead the witness gets the same
entry as the backup, usually some tens of bytes more, and drops the state when it applies it. Now the longest log simply wins.

## The control group records who has everything

The starting design had a new home seal one member of every epoch back to the last fully copied one. We keep a level for each
seat (nothing, keys, states), raised only by the home's report, and make only such a member the home. It was in every epoch since,
so its own step into the new epoch fences all the old ones, and failover needs no round of sealing: the new home sends its tail and
takes commits at once.

## Repair by version

When both holders go, the witness becomes the home and asks former holders for `(key, version)` pairs. A version is a random name
for one commit, so any disk's answer is right, however old, and nobody has to judge a disk as a whole. What nobody has after the
timeout is lost, monitor by monitor. The cost: the whole shard waits, new keys included.

## Catching up is a whole copy

We first designed a difference: send the records written after the member's last index. Retention spoils it. A member that missed
an expiry would keep, and could later revive, an old state, and in a steady cluster something always has expired. So a log
that misses any committed entry is wiped and copied. A power cut copies nothing, since no member misses a commit. A rolling restart
copies everything, which will hurt with a day of retained monitors. Tombstones would fix that, and are not built.

Each stretch of a copy names the log index at which it was read, and is taken only at exactly that index. So it can neither undo a
newer commit nor revive an expired monitor, and the member never has to compare versions.

**Copies swamped their receivers.** We were looking for why healthy nodes were declared down after a restart. With 3 million monitors on five busy nodes,
a kill took the cluster from 240,000 events/s to 2,000 or fewer for 3 s. Two homes dropped their connections to a peer that had 32 MiB unread, and in a later
restart a healthy node was declared down. The budget bounded what a home sent, but not what was unanswered, and each stretch went again after 500 ms.
Now a node has at most four stretches on their way to another (`7504f29`). In `TestCopiesDoNotSwampTheirReceivers` copying had not ended after a simulated minute, and now takes 2.9 s.
In one more real run, which also had the budgets that shrink after a late tick, the worst second after a single kill had 22,000 events, and no healthy node was declared down.
We had suspected the replay of the journal, and a long turn taken for a stalled disk. Replay took up to 2.2 s, and a watchdog never saw a stalled disk.

## What failed

The home did not journal its commit index, since its tail is on disk anyway. That was wrong: a replay then applied those entries
later, under the next epoch's role. See `bugs-the-checkers-found.md`.
