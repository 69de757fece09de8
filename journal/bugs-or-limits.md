# Which open ends are bugs

**Problem.** The entries on format 4's mechanisms admitted faults that had no test and no line in the known issues. So no user saw them, and no fix would have been noticed.
The entries on the clients and on transactions were not part of this search.

**Rule.** An open end is a bug if we can name a design that lacks it. It is a limit only if the information that a fix needs does not exist, or if a fix must break another promise.

## Bugs

| open end | what its test shows | a design that lacks it |
|---|---|---|
| A tombstone lists 8,192 instances. | 9 of 8,200 expired verdicts are listed again. | The list is stored in pieces. |
| A round spreads 1,024 refused events. | 2,034 of 3,000 retries at another node count as new arrivals. | A receipt that the sender hands back. |
| A post that gets 429 is not parsed. | The core hears nothing of its events. | The same. To parse it would spend the time that the 429 saves. |
| A node fires 1,024 deadlines a tick. | 50,000 on three nodes take 300 ms, where their share of 5 s is 250. A million were not run. | Deadlines from an index, in larger commits. |
| A reference outlives its note. | A new key's event is unsure. | A time in each reference. |
| A cluster of 1,000 shards can't split a filter finely. | It is stored 125 times. | One shard keeps each part, as for the earlier filters. |
| Released clients' joins mark an expired key. | The key gets `expired`. Its test had been deleted when the clients stopped sending joins, though nodes still take them. | The home drops a join that meets a tombstone. |
| A distant deadline gains 2 s in a power cut. | [Fixed](bugs/power-cut-gives-deadlines-time.md). | |

## Limits

These are on the page of promises.

| open end | why no design has it |
|---|---|
| A reader gets verdicts twice after a recover that missed a change of home. | The disk can be from before any number of takeovers, and a cursor is bounded. |
| A 5 that `fd5eef8` stored may have been 5.00000000000000000001. | The disks are the same. To doubt it would make every whole number unknown. |
| Released clients' filters fill. | The keys are lost in the client. |
| Two disks publish for up to 3 s after a third is heard again. | Word of it must travel. A shorter time is possible, but not none. |
| A voter that restarts within 10 s of another's silence waits. | [One of two risks must be taken](who-votes.md#what-cant-be-had). |
| Several old voters lose a change of the view. | It looks like a power cut, if no node at hand had the change. |
| Events in a paused node's socket count from its last byte. | The kernel has no earlier time, and a client's clock is not cluster time. |

Two more break no promise, and are noted where they belong. `rove explain` can show the edges of two answers to one reference, which are all true. And states that are aside are not offered to a state recovery, whose keys are then marked.

## The manual

The page of promises went from 2,660 words to about 2,000, with six more promises. The figures of old builds moved to [an entry of their own](figures-of-the-third-release.md), and the pages on the internals lost constants that the code has.
That took the manual from 61,300 words to about 56,000, where the aim was 40,000. The reference and the guides have 25,000 of those, and were not cut.
