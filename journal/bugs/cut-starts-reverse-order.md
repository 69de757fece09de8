# Starts that were cut to the millisecond reversed an order

**Found by** a tester of the files and commands (files-1). OpenTelemetry's JavaScript SDK cuts a span's start to the millisecond, and adds exact offsets for its events and its end. A child that began just after an event of its parent was put before it, and `forbid` was satisfied in 120 of 200 traces that all broke it.

**Cause.** Siblings and events were ordered by any difference of their times, however small.

**Fix.** A process whose starts are mostly whole milliseconds gets a slack of 1 ms (`span_clock.go`): all times of such a span may really be that much later. An edge is made only if it holds for every such shift.
If it holds for some shifts and not for others, the later point is unsure. It and all that follows it name a dropped event, so they are `inconclusive`, while the part of the trace before it is judged.
One slack also covers clocks that tick in seconds, since two of their times are equal or at least a tick apart. Equal times were the same bug (R16): two spans of no length at one time got no edge and no mark.
A server that seems longer than its client by under a tick of each is unsure too.

**What was weighed.** Taking every close pair as ordered keeps more verdicts, but claims an order that the record does not show. Judging under both readings and comparing would be exact, but the engine knows only one order, and replay does not know the rules.
One tie is still taken as order: a child that ends in the very tick in which its parent does. That is how nearly every nested span looks on a coarse clock.

**Cost.** Most traces of that SDK are inconclusive from their first awaited call on, unless `--awaited` is given. The five public traces that were tried give the same bytes as before.

**Test.** `TestCutTimesClaimNoOrderThatTheyCannotShow` cuts the times of 400 random traces in both ways, and compares every judged pair with the true times. It failed at seed 10 without the fix. It also demands that half of all pairs are still judged. The tester's script now holds, and so does its control.
