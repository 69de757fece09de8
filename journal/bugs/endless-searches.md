# A search can take hours

**Recorded by the project** (R26), and **still open**. The memory of [one expression](rule-exhausts-memory.md) and of [searches](searches-exhaust-memory.md) is bounded.

**Time.** `x.n * y.n * z.n == t.n` with no match took 0.2, 1.2 and 6.2 s of CPU in `rove check` behind 100, 200 and 400 events. That would be about a day behind 10,000.
The trigger is not acknowledged until then, so its key's senders get 503. Other keys go on, and withdrawing the rule ends the search.

No bound on the search can keep the contract. It allows no `limit` within 10,000 events, and a `where` that adds up 64 terms asks for a subset with a given sum, for which no quick method is known.
An index for products would only move the problem to the next expression. [The promises](../../docs/concepts/promises.md#what-is-not-promised) say so.

What could be mended is the wait for the acknowledgement. The trigger would be stored unjudged, and some node would search later with no sender to prompt it.
**Failed attempt.** We stored the trigger among the waiting events, with no search. It was taken in with no pause, but nothing good followed.
If no event came, it ended as a false `missing_event`, since a home fires deadlines and can't search. If one came, that event paid for the whole search: 19 pauses behind 40 events, and 162 behind 80.
A fold works out an event's marks and precedents together with its verdicts, so the next event can't go first.

The key's later events would also have to be committed while the search runs on an older state, which the lease of a monitor rules out.

**Second failed attempt.** We solved a product for its last factor, as the search already does for a sum, so that an index finds the third event. The search behind 160 events took 17 pauses, and `TestAnEventIsTakenInBeforeItsLongSearchEnds` passed.
But the bug was still there. Behind 1,000 events it took 1.4 s and grew with the square, which would be minutes behind 10,000. With `% 1000000` around the product it was cubic again: 24, 202 and 1,628 pauses behind 40, 80 and 160 events.
We took it out, since it only mends the test's own expression, and a mistake in its rounding would miss a match.

**Third failed attempt.** We bounded every search as those past 10,000 events are, and all three triggers of the test were taken in. But a product of three among only 200 events went from `violated` to `limit`, which breaks the promise of no `limit` at that size. It was not kept.

**Test.** `TestAnEventIsTakenInBeforeItsLongSearchEnds` is expected to fail. Since that attempt it also searches for a product's remainder, and for 32 of 64 numbers with a given sum.
It shows the bug for as long as any of those triggers waits for its search, so an index can't make it pass.
