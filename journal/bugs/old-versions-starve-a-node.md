# A restarted node compiled all old versions of the rules, each in full

**Found by** a tester of the records of requests.

**How it showed.** A file of 1,000 rules had been changed 60 times, and each version had a live key. A restarted node got an event for each. Those keys waited 16 s, its other keys waited 2.3 s, and nodes were declared down six or seven times.

**Cause.** A version is compiled at its first use. Each was compiled in full, although they differed in one line, and each on a goroutine of its own, so dozens crowded the loop off its processors.

**Fix.** Old versions take turns, two at a time, and the newest begins at once. That alone helped the other keys, but made the old ones wait longer.
So a node's `rules.Loader` now takes each YAML document, and each CEL expression of a changed document, from any compiled version that has the same text. It holds them by weak pointers, so they go with the last version that uses them.
Linking writes to projections and totals, so each rule gets its own copy of those.

**Cost.** A node keeps a hash and a small copy for each expression. On a node, `Rule.Line` counts from the start of the document, and nothing there reads it. No format changed.

**Tests.** `TestOldVersionsCompileInTurnAndTheNewestAtOnce` had 30 compiles running without the turns. `TestAVersionCostsLittleBesideASimilarOne` and `TestVersionsOnANodeShareTheEntitiesThatDidNotChange` fail without the sharing.
`TestALoaderCompilesEachVersionAsIfAlone` compares shared and separate compiles field by field, and fails if either copy is left out. `TestALoaderKeepsOnlyWhatASetNeeds` covers memory.

**Rerun.** Five nodes ran on three cores of a busy machine, with 60 versions of 20 entities. With the turns alone, the old keys took 24.7 s and the node 757 MiB. With sharing they took 0.6 s and 89 MiB.

**What stays.** An old key still waits for what its version does not share (`TestAnOldKeyWaitsForNoCompile`). A changed document is parsed and linked again, at about a quarter of the cost of compiling it.
With all 1,000 rules in one entity, the 60 keys took 7 s. Versions with nothing in common gain nothing, and neither does a node's first compile.

**Failed attempt.** A node does not know the versions of the keys that will come to it, so we had it compile all that are not freed, one at a time and newest first, whenever nothing else compiled.
Three real nodes had 30 versions of one entity with 1,000 rules, and one node was restarted. Each figure is one run on a busy machine.

| case | as it is | compiling ahead |
|---|---|---|
| The old keys come as soon as the node is ready. | 10.1 s | 10.9 s |
| They come 25 s later. | 5.6 s | 0.1 s |
| No monitor has the old versions, and they share no expression. | 80 MiB | 358 MiB |

So the wait stays just when clients come back to a restarted node, and every node pays for versions that nothing uses, which are freed only when the history is full. To find those in use takes a walk over all of the cluster's monitors.
Holding back readiness would make all keys wait after a restart of the whole cluster. We did not build either.
