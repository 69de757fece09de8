# Cursors that skip nothing

## The problem

A cursor was one log index for each shard, and the time at which the reading began. Outside checks found two ways in which it skipped verdicts with no 410.

- After all disks were put back from a copy, the logs used the same indexes again. A later cursor skipped 97 to 99% of the new violations.
- The test for expiry guessed that nothing could be owed until `--retain` after the reading began. A reader that began just before 500 verdicts expired skipped all 500, and was told `complete`.

## Restores

A restore can't be told from a power cut, so every start from disk has to be treated as a possible fork.

| option | why not, or why |
|---|---|
| Refuse a cursor that is beyond the log's end. | The log grows past it again. Not built. |
| Jump the indexes by a random amount at each start. | Every commit would carry longer indexes, and two jumps can overlap. Not built. |
| A hash of the entry at each shard's place. | It adds several bytes for each shard to a cursor that was too long for nginx already. Not built. |
| Keep each shard's forks in the view. | The view would grow by shards times restarts, or old cursors would get 410 for nothing. Not built. |
| **One random id in the view for each start, and in each shard's log the index at which it entered it.** | Chosen. A cursor names the last eight ids, and a power cut refuses none. |

The usual case is a cursor from a history that the restored cluster has never heard of, since taking the backup was a restart too.
It is moved to the newest history that both share, and each home cuts it back to where it left that.
Working through that showed a hole: restore an older snapshot, read, and then restore a newer one, and the verdicts between the two are skipped.
So a history also records the sum of the indexes at which shards entered it. If ours left later than the reader's did, the cursor goes back to the start, which only repeats verdicts.
It does the same if more than eight histories were lost.

A second trigger was built and dropped: begin a history whenever a second member of a shard restarts. It needed a report of its own, and the election already knows when a quorum has restarted.

A declared restore does not use `Force`, which takes the best disk at hand after a short wait, even an empty one. With machines that start slowly, that would throw away the backup.
The declaration is a file in the stopped node's data directory, and not a flag, which would stay in a unit file and mark everything at each start.

## Expiry

Monitors don't expire in the order of their verdicts, so neither one horizon for a shard nor a jump to it will do: the first refuses cursors that lost nothing, and the second skips verdicts that are still kept.
A shard keeps, for each outcome, the expiries that no other beats in both index and time. That answers exactly, up to 16 steps.
The cursor in a 410 has the same places and a new starting time.

An exact test would make every long listing fail on a cluster where something expires each second. So a reader that is far behind holds its shard's expiry back, for a bounded time. That hold has not been measured under load.

## The forwarder

It could have gone on past a loss by itself, but a log line is easy to miss. It tells its receiver, stores the new cursor and exits with 2, so a supervisor's restart is the way on.
It also used to store no cursor until its first verdicts were delivered, so a restart with the receiver down forgot when the reading began.

## Length

With 4,096 shards a cursor passed nginx's 8 KiB. Written as differences from the median, it has 5,488 characters after 700,000 verdicts.
The differences still grow with age, so the parameters can also be posted, and the commands do that above 7 KiB.
