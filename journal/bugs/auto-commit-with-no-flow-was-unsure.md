# A Java job with no flow made its keys unsure

Found by a tester of [the mark on statements](ticketless-events-were-sure.md), before any release had it.

**How it showed.** An import with no flow inserted each key's first row under auto-commit. All ten verdicts of those keys' later transactions were `inconclusive`, five true violations among them.

**Cause.** Every statement was marked, and a key's later events in a database follow its unsure one.

**Fix.** A statement that runs at once has no mark if a ticket would give it nothing: it has no flow, and its client has neither emitted nor heard anything. It costs nothing.

**What lost, on paper.** To leave all work with no flow unmarked would bring false violations back, for a thread pool that has lost its flow. So would undoing the mark.

**Still open.** A prepared or batched statement is always marked, since it may later run in a flow. So is any statement once its client has a past.

**Test.** `TestAJavaProgramFollowsWhatItCommitsOverJDBC`, with an expected failure for a prepared statement.
