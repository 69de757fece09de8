# A slow line passed late answers

**Found** by a tester of doubt. Behind a link of 1.2 s, 20 of 20 answers passed that were 0.9 s late.

**Cause.** The node took a pump's quickest frame for instant.

**Fix.** [The clock is a span](../a-pumps-clock-is-a-span.md). A slow line can now make a timely answer `overdue`.

**Test.** `TestAPumpsClockAlwaysLiesWithinItsSpan`, `TestTheTimeOnASlowLineWidensAnEventsAge` and `TestRollsNarrowTheSpanOfALineThatOpenedSlowly`.
