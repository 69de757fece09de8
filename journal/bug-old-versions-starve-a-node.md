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
Compiling the versions in use before a node takes events would end the wait. It was not tried, and a node does not know the versions of the keys that will come to it.
