# A wide join lost its past

**Found by** reading, while the order among a key's facts became a package of its own. No release has it.

**Effect.** On a key whose doubt had settled, an event that joined ten or more concurrent flows could be stored with another event's past. A later trigger then had a false `violated`.

**Cause.** Such an event's past is kept as a set, which lay in a scratch buffer of the event being folded. The test for strays (`monitor/beside.go`) borrowed the same buffer
while the event was judged, and before it was recorded. The random tests of settling use few flows, so that doubt can settle, and never made so wide a join.

**Fix.** `order.Graph` owns that set, and nothing else can reach it.

**Test.** `TestAWideJoinAfterASettledDoubtKeepsItsPast`.
