# A legal body could get 503 for ever

Found by a tester of the intake (intake-3). At a round trip of 120 ms, a body of 14,000 keys got 503 on every try, and the violation on its last line was never reported.

**Cause.** Each try began at line 1, and a repeat costs a commit like a new event. So no try got further than the first.

**Fix.** A host keeps the results of a body of over 32 events that it could not finish, under a hash of all its events, and answers those events at once on the next try (`host/progress.go`). It forgets a body that is finished or was last tried ten minutes ago, and all bodies when an operator gives up data. It keeps at most 1,024 bodies and four million results.

That alone was not enough. The script goes round three nodes, and held with seven tries, but on a busier machine nine were too few. So a host also copies the events that it had no time for, and goes on with them while nothing else waits (`host/remainder.go`). It does that for one body at a time, for up to a minute, and stops at an event that is refused again.

**What stays.** Progress is each node's own, since a body carries nothing from one try to the next. A sender gets 200 when it comes back to a node that it has tried.

The project had also recorded that large keys get 503 for minutes (R37). A body for such a key now gets further in the same way, and a long fetch or search already outlasted its sender. [The fetch itself](large-keys-fetch-for-minutes.md) takes as long as before.

**Cost.** Each event of such a body is hashed once more. We did not measure that.

**Test.** In `TestBodyGetsFurtherWithEachTry`, the second try got less far than the first without the fix, for one key and for 12,000. `TestNodeFinishesABodyThatItHadNoTimeFor` covers the work between tries. `TestBodyTakesNoResultFromAnother` checks that a changed body starts afresh. The script holds, for many keys and for one.
