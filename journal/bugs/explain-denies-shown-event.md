# An explanation said that an event in its own graph never happened

**Found by.** A tester of the connectors (connectors-14).

**How it showed.** With no fault, in two cases: an `expect` guard that can't be evaluated for the answer, and two terms that accept one type where only `where`
fails.

**Cause.** The search for an answer looked at sure events and refused ones, but not unknown ones. The search for a match gave an earlier term the only event
that fits a later one, and never went back.

**Fix.** An unknown answer is blamed on its guard. A match is first sought with backtracking. If there is none, a term leaves alone the events that other terms
need, by a bipartite matching, so the blame falls on an event that is really absent or out of order.

**Test.** `TestEventsThatAreShownHaveHappened` and the random `TestNeverHappenedCountsTheEventsOfCompetingTerms` (internal/engine/explain). Without the fix they
got `never_happened`, and a wrong `unlinked` and `wrong_order` too.

**Rerun.** The script held: 0 of 2.
