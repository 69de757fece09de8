# CI on eight cores

**The problem.** The suite was written for 32 cores. On eight, its 21 stages ran in turn and took 115 minutes, where 90 are allowed. They used 17,700 s of CPU, which is 37 minutes of all eight cores, so overlapping them was not enough.

**What overlaps.** The stages on real nodes mostly wait, and share three lanes. The stages that only compute run in the scheduler's idle class, so a node that wakes takes a core from them at once. `nice` only lowers a share. A first stage compiles all that the real stages would have compiled beside each other's nodes: the releases, the Collector, and the packages under the race detector.

**What no longer runs twice.**

| what | before | now |
|---|---|---|
| The planted bugs | Each random run took all cores, and so began seeds past the first that fails. Each bug had its own control. 1,979 s of CPU on 24 threads. | One core for each run, and one control for each test. 823 s. |
| The second stream | It repeated the random tests, for which another stream is only more seeds. | Scripts only. |
| The client kit | Go's cases ran four times. | The three repeats run their own runtime's cases, and the random programs between it and Go. |
| `go vet` | By itself, in the linter and in each `go test`. | In the linter. |
| `contrib` | With and without the race detector. | With it. |

287 of the simulator's scripts ran one at a time, and now run in parallel.

**What has moved to `.ci/large`.** `TestLargeClusters` for 400 and 1,000 nodes (100 stays), `TestALostZoneSwampsNeitherTheLeaderNorTheShards` and `TestACutThatSpreadsOverAZoneDelaysNoVerdictByASecond`.

**What lost.** Cores of its own for each lane: on eight, a lane gets two or three, and five real nodes under load need more for a moment. Folders in memory would make syncs free and the fault tests weaker.

**A test that assumed too much.** `TestATryThatTheClusterNeverTookDecidesNoBacktest` took a refused post for one that is never stored, which is not promised. It now looks the keys up, and sets its case up again if they exist.

**The result.** On eight otherwise idle cores, a clean clone of `9cff66d9` took about 35 minutes. One test failed, for [a bug of the libraries](bugs/a-steady-writer-kept-its-block-in-memory.md). The simulator was the dearest stage, with 4,200 s of CPU, and ended after 28 minutes. An earlier run beside other work, at a load of 100, starved a scenario and two upgrades, so CI needs its machine to itself.

A run of `64423b8c` then failed two tests under the race detector. `TestAnEntityThatCatchesUpLeavesOutAbortedRecordsAndFindsDeletedOnes` removed the rules of an entity whose events the second connector had to send again, by its log, and now keeps them. In `TestRandomLoansLoseNothingAndCountEachEventOnce`, seed 4, a `Flush` waited 30 s for the reports of 50 refused events. [A lost wake-up](bugs/a-recalled-loan-woke-no-flush.md) would explain that.
