# Cursors that remember lost logs

It supersedes the second half of [verdicts-that-come-twice](verdicts-that-come-twice.md), and the limit in [reigns](reigns.md).

## The problem

After a recover, a reader that had read further than the surviving disks got some verdicts again. Two expected-to-fail tests showed it.
One had the survivor's undecided entries, after a change of home that it had missed. The other had all that a missing machine handed over.
Both have one cause. A cursor named a place in one log, and nothing could say whether an entry of another log came before that place.

## Options

| option | finding |
|---|---|
| Leave doubtful verdicts out | On paper: it skips some that the reader has not had. |
| A filter of the ids that the reader has had | On paper: a false hit is a skipped verdict, and any fixed size fills up. |
| Take every entry as read, and list the exceptions | On paper: it is small, but an exception that has been dropped skips a verdict once an old disk is put back. |
| Always name the last few reigns' ends | On paper: at 7 characters each, a rolling restart of 1,024 shards adds 14 KB to every cursor for good. |
| Give origins from the catalog alone | On paper: a spare has only a log, and it may be the first to hand over. |
| **Spots, kept while some disk may need them** | Chosen. |

A **spot** is a history's tag, an index and, for an undecided entry, a reign. The invariant is that a reader is given a batch unless a spot that it has reached covers it. In doubt it is given.

- The log lists, with each reign, the nodes that may have its entries. A cursor names an earlier reign's end until each has caught up or is forgotten. So a healthy cluster's cursors are 2 bytes longer than before.
- Each stamp has its history's tag and its reign, which is 7 to 9 bytes before compression.
- Tables that go aside note how far they were decided. Each batch that they hand over lists its spots, also those of earlier handovers.
- The cursor in a 410 keeps the spots that it had reached, until twice the time in which a machine can return has passed.

## Wrong guesses

We first took a reign to end where the next one's record stands. A new home logs entries without verdicts before that, and the old home can have verdicts at those indexes.
So the fix skipped two verdicts in seed 6 of `TestRandomHandovers`, which had just begun to check its followers. All scripted tests passed. A reign ends at its last verdict.

A reset with no tables applies its whole log before it sets it aside, so `applied` does not mean decided there. That was seen in the code, and `Group.Decided` allows for it.

## The check

The simulator used to excuse any repeat on a key of a lost shard. Now it excuses only a verdict that was judged anew, or any in a run that has put a backup back.

**What is left.** Without that second excuse, 15 of 45 seeds of `TestRandomDisasters` repeat verdicts. With it only for declared restores, 5 of 200 do: a recover goes on from a backup's undecided entries.
Whether a leader kept its predecessor's last entries is a bit that only the cursor has, and a backup can be from before any election. So no bounded cursor can mend that.
An instance that two logs have each judged for themselves is two batches, and a reader of both gets both. A deposed home and its successor can do that in the same millisecond, as in 2 of 500 seeds.
