# A search can take hours, and holds all the values that it tries

**Recorded by the project** (R26), and **still open**. The memory of one expression is [bounded](bug-rule-exhausts-memory.md).

**Time.** `x.n * y.n * z.n == t.n` with no match took 0.2, 1.2 and 6.2 s of CPU in `rove check` behind 100, 200 and 400 events. That would be about a day behind 10,000.
The trigger is not acknowledged until then, so its key's senders get 503. Other keys go on, and withdrawing the rule ends the search.

No bound on the search can keep the contract. It allows no `limit` within 10,000 events, and a `where` that adds up 64 terms asks for a subset with a given sum, for which no quick method is known.
An index for products would only move the problem to the next expression.

What could be mended is the wait for the acknowledgement. The trigger would be stored unjudged, and some node would search later with no sender to prompt it. That was not built:
a fold works out an event's marks and precedents together with its verdicts, and a stored event that is not ready ends as `missing_event`.

**Memory.** One search of 3,000 values of 60 kB took a node from 66 to 286 MB, and its trigger was acknowledged after 1.3 s. A node has no bound on the number of keys that fetch at once.

Two patched builds bounded the host's piece caches to 64 MiB, on three real nodes. One dropped a cache only after its fold. The peak stayed at 288 MB, and the next trigger took 1.7 s in place of under 0.01 s.
The other also dropped it during a fetch. The peak was 162 MB, but the trigger was not acknowledged in 20 s, since a fold starts afresh whenever it lacks a piece. Both were given up.
What is left to try is to keep fetched pieces on the host's disk, behind `PieceCache.Read`.

**Tests.** `TestAnEventIsTakenInBeforeItsLongSearchEnds` and `TestASearchHoldsOnlySomeOfItsKeysValues` are expected to fail.
