# A refused event holds a timeout after it is stored

**Found by** a tester of the promises. **Open.**

**How it shows.** One node of five was restarted on plan, while callers kept trying it and went to another at each 503. Of 2,800 timeouts, 221 to 236 were over the promised 5 s late, and the latest 6.1 to 6.2 s, in 3 of 3 runs. If nobody tried that node, the latest was 2.1 s late. After a kill, one recorded run had 10.1 s against 10. No verdict was wrong.

**Cause.** A refused event holds its key for `limits.RefusedLease`, which is 6 s. A commit ends that only at the same node (`Committed` in `watermark/arrivals.go`).

**Options.** These were weighed on paper, and none was built.

| option | finding |
|---|---|
| A shorter lease at a node that starts or stops | A timely answer that comes again after 4 to 6 s would be `overdue`, against another promise. |
| No hold for an event that can't be an answer | An answer may be waiting for that event. |
| The refusing node asks the home whether the event is stored | It keeps both promises. It needs a new question, with a bound for when thousands are refused. |

**Test.** `TestAnEventThatAStartingNodeRefusedHoldsNoTimeoutOnceItIsStored`.
