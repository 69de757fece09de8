# A restarted node compiled all old versions of the rules at once

**Found by** a tester of the records of requests.

**How it showed.** A file of 1,000 rules had been changed 60 times, and each version had a live key. A restarted node got an event for each. Its other keys waited 2.3 s, and nodes were declared down six or seven times.

**Cause.** A version is compiled at its first use, each on a goroutine of its own, so dozens crowded the loop off its processors.

**Fix.** Old versions take turns, two at a time. The newest begins at once.

**Cost, and what stays.** The old keys themselves still wait for their versions, and now somewhat longer. Compiling the versions in use before a node takes events, or only the entity that is needed, would shorten that. Neither was tried.

**Test.** `TestOldVersionsCompileInTurnAndTheNewestAtOnce` had 30 compiles running without the fix.

**Rerun.** With 30 versions on three cores, other keys waited up to 0.15 s against 1.1 s, and no node was declared down, against one. The old keys took 18.7 s against 13.1 s.
