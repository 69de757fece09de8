# A cut's memory grew with the square of a key's open triggers

**Recorded by the project**, in [the cost of cuts](../cuts.md#cost).

**How it showed.** One key with 12,000 kept ids and 14,000 open triggers took about a gigabyte.

**Cause.** A cut had two tables with a bit for each pair of old steps: their futures, and their pasts.

**Fix.** Each row is a tree, and equal subtrees are stored once (`monitor/forest.go`). A step then costs only the bands in which it differs from its neighbours. A union takes all its parts at once, so a step with many links leaves no garbage.

**Wrong guess.** We first changed only the futures, which are all that the test measures. It passed, but a real run still took 815 MiB. A profile showed the pasts in `link`.

These are the peaks of `rove check` on 80,000 events, in MiB. The verdicts are the same byte for byte.

| flows | before | futures only | both |
|---|---|---|---|
| 1 | 742 | 815 | 185 |
| 7 that never meet | 860 | 647 | 152 |
| 50, with 30 random links an event | 922 | 568 | 175 |
| 300, with 1 | 960 | 809 | 280 |
| 1,000, with 3 | 1,346 | 905 | 455 |

**Cost.** Flows that mix at random share less, and take longer. On a loaded machine the last two rows went from 5.4 to 9.3 s of CPU, and from 18 to 27 s. The others got no slower.

**Tests.** `TestTheTablesOfACutAreLinearInItsOpenTriggers` failed before, and now has five shapes. `TestTreesAgreeWithPlainSets` checks the trees.
