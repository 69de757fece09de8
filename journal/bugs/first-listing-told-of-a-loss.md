# A reading from the start was told that it had missed verdicts

**Found** by a tester with recorded runs, with no fault at all. On a cluster whose verdicts were expiring, a listing with no cursor got 410 or no `complete` line, and `rove verdicts` exited 2: about 1 call in 12 with `--retain 10s`, and half with `4s`. A new follower was hit too. `160ee38` has the same bug.

**Three causes.**

1. The reading was dated at the node that was asked. A verdict that some home expired before that question reached it counted as unread. A follower from the start asked no home first.
2. A home stopped keeping a listing's verdicts as it sent the last page. If that page was lost, or the reader had no room for it, they could expire before the next try.
3. Verdicts that a stuck reader has kept for as long as is allowed expire whoever else is reading.

**Fix.** A listing is dated by the homes' answers to its first question. A reading from the start that hears of a loss in its first 5 s dates itself anew and asks again, though a follower only in a shard where it has read nothing.
A home keeps a last page until the reader's node says that it has passed it on.

**First attempt.** We had followers ask every home first, as listings do, and kept last pages for 10 s. Two tests failed, rightly: catching up took two more round trips, and expiry came late after each listing.
The second attempt released a hold by moving it to the page's end. That still held newer verdicts for 10 s, which is how the tester's script showed the third cause.

**Weighed and left.** Dating a verdict's expiry by the end of its retention, and not by the sweep, would need no question. But a reader could then see some such verdicts, and skip others in silence.

**Cost.** A listing sends one more small message to each shard that has verdicts.

**Tests.** `TestAReadingFromTheStartIsToldOfNoLossBeforeItReachesTheHomes`, `TestAListingKeepsTheLastPageThatItsReaderHasNotTaken` and `TestAListingIsCompleteWhileAStuckReadersVerdictsExpire` each failed without its fix. The tester's script holds with retentions of 10 and 4 s, in some 300 calls each.
