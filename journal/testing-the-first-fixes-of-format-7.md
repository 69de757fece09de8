# Testing the first fixes of format 7

**The problem.** About 110 known bugs and 27 new ones were fixed side by side. Each fix had a test and a script that held, which says nothing of what else it changed. So a tester who had written none of it tried each group on real nodes, always beside `13add524`.

**What they found.**

| group | finds | of those, new since `13add524` |
|---|---|---|
| zones, seeds, puts, reopened marks and the format | 8 | 5 |
| senders, and the dating of posts | 7 | 5 |
| rings and libraries | 9 | 6 |
| the PostgreSQL source and backtests | 7 | 6 |
| the outbox, fast clocks and the page | 5 | 5 |

Most new ones had one of two shapes. A fix widened a doubt or a time so far that plain use became `unsure` or `overdue`. Or it changed a text, a right or a directory that a running installation had, which only a test that begins with the earlier release can see. The fixes of these finds have had no tester of their own yet.

**Regressions that stay, since the old bug was worse.** The known issues list each.

- The forwarder can repeat what its earlier release delivered. Honouring those digests would drop a reused key's violations.
- A busy worker of a Python pool with no drainer gets a `*` when it is terminated. Calling it finished gave false violations.
- Rings that are drained in turns can make timely answers `overdue`, and a stalled key can hold up its ring. With no bound, rings took all of a node's descriptors and memory.
- A node can't use the directory of another user's node. A stranger could read and forge events there.
- An event of an entity with no rules can keep doubt from settling for a while after a restore. It used to be dropped.

**Checks that second readers found weaker.** `TestClusterWithoutRulesLeavesDropsWithTheClient` and the simulator's [rare bugs](scripts-that-pass-by-their-draws.md) were tightened again. These were not:

- The planted bug `slow-election-is-lost` now disables the new condition. Its old mutation survives, since that condition hides it.
- The planted bug `a-restart-forgets-its-senders` disables nearly all inheritance. A mutant that ignored only the disk's roster survived.
- The successors of the test of a lost will no longer assert that nobody else has vanished.
- The preview's test no longer has a plain attribute that names an unknown value.
- `TestACrashLeavesRoomForTheHopsOfLargeKeys` passes over a draw whose control is slow.

**The recorder** of `13add524`'s promises exited with 1 on three new seeds. It met the known early trigger and two of the finds above, and it takes a reopened mark for a changed verdict. Two of those runs were on swamped cores, and their other complaints were not traced.
