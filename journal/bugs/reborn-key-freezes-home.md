# Each event of a long key that had lost its state froze its home

**Found by** a tester of the records of requests. The project had noted the reading, but not what it did.

**How it showed.** A key had 5,000 triggers under 200 rules when both its holders lost their disks. Each later trigger held other keys up for 2.3 to 2.8 s, and nodes were declared down 11 to 15 times in 12 s.

**Cause.** Such a monitor can't know which instances have verdicts, so its home drops the repeats. For each commit with a verdict it read all the earlier ones into a map, on its loop. A restore made every live monitor such a one.

**Fix** (`shard/given.go`). The home reads them once, 1 MiB in a tick, and remembers a bit for each instance. A commit that needs more than one portion is left unanswered until then, and its host sends it again.
A node remembers about 30 MiB of these, and reads the others again when it needs them. So does a new home.

That bound was for each key, so [many such keys](many-reborn-keys-freeze-homes.md) still froze a home.

**Cost.** The first event of such a key waits at each new home, for about a second with a million verdicts.

**Test.** `TestALongKeyThatLostItsStateCostsItsHomeLittle` failed without the fix, which read all verdicts at once and for each event.

**Rerun.** Other keys waited up to 0.13 s, and no node was declared down. The key's first post took 0.8 s, and the next ones 0.01 s.
