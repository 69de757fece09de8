# Long numbers in one event froze a node

**Found by** a tester of the engine (engine-7 and engine-8, and a lead on `double`). A number of 64,000 digits, or 8,500 such as `1e-999`, held a node's loop for 15 to 30 s under 200 guards.

**Cause.** A decimal was worked out in full before its length was checked. Each guard read the attribute again, and nothing asked the supervisor between guards.

**Fix.** The significant digits and the exponent are checked first. An event's long attributes are read once for all its guards. Finding and reading an attribute count as work, and a step that can't be stopped announces its cost, so the fold moves to the background before it begins. The same count now covers records, edges, sets of matching events and sums, and the supervisor is asked between the terms of one event.

**Test.** `TestLongWorkOnOneEventCanBeStopped` ran to the end after at most one question without the fix. `TestDecimalsAreReadUpToTheLimit` failed on a decimal that was worked out in vain, and on a 1 with many zeros that was unknown.

**Rerun.** Other keys waited under 0.1 s in both. The bodies got 200 after 0.2 s and 1.2 s.
