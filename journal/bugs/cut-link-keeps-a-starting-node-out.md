# One cut link kept a starting node out

**Recorded** by the project (R28). A process that could not reach the leader directly was not admitted until the link healed.

**Cause.** Detours go by the view, and a process gets its view by being admitted.

**Fix** (`control/errand.go`). A node that refers a starting process to the leader offers to pass its messages on. After a second without a view the process accepts, and the leader answers the same way.
That ends 2 s after the process has its view, when an ordinary detour has taken over. At first every referral counted as an offer. That would have doubled the leader's load when hundreds start together, so a node now makes four offers a second.
It makes them only to a process that says that it has waited. Offers in ordinary starts were needless, and changed the random choices of two simulator tests that run close to their limits.

**Cost.** Such a start takes a second longer than others.

**Test.** `TestANodeThatCannotReachTheLeaderIsAdmitted` cuts either direction or both, for voters, other members and new nodes. `TestANodeStartsAndServesWhileItsLinkToTheLeaderIsCut` goes on to the detour and to events.
Without the fix neither node was admitted in 5 s. No script shows it on real nodes. The row's other remark, on a witness that lost its seat again and again under a lowered limit, was not looked into.
