# The view names its rules by hash, and has no seen types

**Problem.** Every save wrote the whole view. With ten versions of 900 KB in use, one node's pause of 1.5 s made another write 128 MB, against 0.8 with small rules.
Each event type that was seen for the first time was a change of the view, so 800 of them made a node write about 90 MB, against 9 to 13 for known types. And all versions had to fit one frame, so a large change was refused at 8 MiB.

**The invariant.** A whole state, saved or sent, has only hashes of the rules, and no node takes a state before it has every text that it names.

| option, all on paper but the last | finding |
|---|---|
| Nodes fetch a text when a monitor needs it | A disk could then have monitors and lack their rules. A backup, a recover from one survivor and a change of voters would each need a case of their own. |
| The leader spreads a text to the voters, and then proposes its hash | A second protocol with its own quorum, which must follow changes of voters and comparisons of disks. The entry that names a text can just carry it. |
| One hash for each version in the state | A put each minute for 30 days is 43,200 versions, or 1.4 MB in each save. |
| Pages of 128 hashes, stored like texts | Chosen. Those versions take 11 KB in a save, and a put writes one page of at most 4 KiB beside its text. |

A new text is still in the saves that have its entry in a voter's log, usually one or two. In memory the view still points to the texts, so nothing that reads rules has changed.
A whole state that is sent has up to 64 KiB of texts attached, so that a join of an ordinary cluster takes no more round trips than before.

**Seen types.** Storing the set by hash would not have helped: the saves of the shard map would have remained, at two for each change. They are records in the catalog of shard 0.
A node reports a type once, and reads the list only when it is asked about the rules, and only if the list has changed. It reports again what it knows and the list lacks, so a reset of that shard mends itself as long as one node remembers.
The cost is that a scrape of the metrics asks that shard, and waits up to a second if it is down.

**Results.** Five real nodes, and the most that any one wrote. The earlier figures are those of the tester who found this.

| case | before | now | with the trigger left out |
|---|---|---|---|
| a pause, 20 s after ten large puts | 128 MB | 5.0 MB, twice | 0.7 MB |
| the same, 75 s after them | | 0.7 MB | |
| 800 new types | 87 and 91 MB | 10.4 MB | 8.8 MB |

We first took the 5 MB for a rest of the bug. It goes away with a longer wait, so it is most likely the store's checkpoint of the puts.

**The limit** is now each node's memory. A large change is refused once the versions in use take 256 MiB, and any change at 512. Unused ones are still freed from 8 MiB on. Real nodes were tried only with 20 large versions.
