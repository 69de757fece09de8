# What only the journal admitted about the cluster

Four faults of `bb9736ec` were in the journal and not among the known issues. So we searched the journal for words such as "open", "not fixed", "remains", "left" and "on paper", and read the about 240 lines that matched.
The clients, the outbox and replay were left out. A search by words can miss an admission that uses none of them. Entries that admit only a wait, a refusal or a cost are not listed.

## Fixed

| find | what it was | what became of it |
|---|---|---|
| A restore can end as two clusters, or keep the newer rules | Both showed on eight real nodes at `bb9736ec`, in one run each, though only the simulator had met them. | [The later restore goes on](the-later-restore-goes-on.md). The same runs now end with the three restored nodes and the backup's rules. |
| A key that has had a mark goes silent, one id reads in two ways, and expired verdicts come back | A tombstone knew too little. | [Fixed](ids-that-read-one-way.md). After an upgrade of real nodes, 20 of 20 keys that `bb9736ec` had left silent got their mark with the next event. |
| A key with handed-over verdicts is remembered as expired for longer | Any offer with verdicts did that, also with ones that had been listed before, and the key could be silent meanwhile. | Only verdicts that the shard never had do so now. The key is marked, and it may be used afresh later than it would have been, as after any late event. |
| Seed 10508897 repeats a verdict after a recover | The journal had guessed the wrong cause. | [Fixed](reigns.md), with the cause that it had guessed too. |
| A result that `fd5eef8` rounded gives false violations | It was a guess. | [It is unknown now](rounded-values-are-unknown.md). |
| A walk skips a key that has an entry in the log's tail | Applying the entry sets the key's timer, but it can be discarded. If the same node then led again, a deadline or a mark waited for a later sweep, which can be an hour away. No verdict was wrong. | The walk sets the timer anyway. `TestADeadlineOutlivesAnEntryThatIsDiscarded` fails without that. |

## Tried, and no fault found

| find | result |
|---|---|
| A node returns with its disk after the cluster has forgotten it | `TestNodesReturnAfterTheClusterHasForgottenThem` brings up to three back after two hours, with whole or old disks, into a storm or a power cut. `TestRandomHandovers` does so after a recover. It was not tried on real nodes. |
| Seed 9426810 | It passes at `bb9736ec`. [The ledger was wrong](bugs/ledger-misses-a-shrink-to-two.md), which a dump had confirmed. |

## Belonging to other mechanisms

These were read and not run. Each belongs to a mechanism that was being replaced at the same time.

| find | subject |
|---|---|
| A holder that is seated again before the giving up of its states is committed may count as complete ([the checkers' bugs](bugs-the-checkers-found.md)). | copies |
| A returning holder's wipe should also show after SIGTERM, and in a larger cluster that has been down to two holders. | copies |
| Voters count only empty disks as bad ([knowing a bad disk](knowing-a-bad-disk.md)). | voters |
| A post that is refused unread can give a false `overdue` ([posts over five seconds](bugs/posts-over-five-seconds.md)). | deadlines |
| A client of `fd5eef8` loses a drop notice that is refused while its entity has no rules ([drop filters](drop-filters.md)). | drops |

## Left, since no disk has what a fix would need

The page of promises states each of these.

- A restore that nobody declares looks like a power cut, and so do two old disks beside a third that stays away.
- A restore can lose rules with a longer `within` or retention, and the marking of new keys then ends too soon.
- A key that `fd5eef8` expired left no tombstone.
- An instance whose verdict no disk at hand has can be judged again after a reset.
- A reader that has had verdicts from a change of home that the surviving disk missed can get that disk's last verdicts twice.

## Seeds

With these changes, 3,000 new seeds of `TestRandomDisasters` passed, from 31000000 on. So did 1,000 each of the two new random tests, from 32000000 on.
