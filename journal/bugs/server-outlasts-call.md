# A server span that ended a little late gave a false violation

**Found by** a second tester of the files. One Node.js service awaited another, which charged before it answered, and then shipped. With OpenTelemetry's own HTTP instrumentation, `require: Charge.end` was violated in 1 to 3 of 300 correct traces, in four exports of five, with no note.

**Cause.** In those traces the server's span was longer than its client's. Only its start was then put before the client's end, and all its work counted as surely not before.

**Fix.** Nothing records when such a server answered. If its process did anything within the call's duration, what follows the client's end is inconclusive, and `--awaited` takes that work to have come first. Later work is surely not before the answer, and is judged as it was.
The cost is that a server which answers at once and starts background work straight away is inconclusive too.

**Test.** `TestAServerThatOutlastsItsCallLeavesItsEarlyWorkOpen` failed without the fix. In three exports, the 7 false violations of 900 became inconclusive, and satisfied with `--awaited`. The other 893 stayed satisfied.
