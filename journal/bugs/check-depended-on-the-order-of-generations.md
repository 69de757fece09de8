# The order of lines changed the verdicts on resumed events

**Found by.** A tester of the edges.

**How it showed.** With a connector's preview in reverse, `rove check` called 20 paid orders violated, and missed 20 true violations.

**Cause.** An event that resumes follows only the generations that have arrived. Senders keep those in order, but a file need not.

**Fix.** From such an event on, a key's events wait for the end of the file. Each process's are then folded by generation.

**Cost.** Those events and their verdicts stay in memory until the end. A cluster still relies on the sender's order, which [it can't check](../what-connectors-cannot-tell.md). So `rove emit` looks through a file first, and refuses a shuffled one. That costs a second reading, and for a file with `resumes` a third, with a hash for each event.

**Other ways.** Refusing the file at the late generation comes after the wrong verdict is printed.

**Test.** `TestGenerationsMayBeOnAnyLines` and `TestEmitSendsNoFileWhoseGenerationsAreOutOfOrder` (internal/cli).
