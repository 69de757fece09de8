# A cut forgot that an answer was late

**Found by** reading, while cuts became a package of their own.

**Effect.** Under `order: any`, an answer may overtake its trigger. If the key was cut between the two, an answer that was emitted a minute too late could make the trigger `satisfied`.
It takes a key of over 10,000 events. The same line is in `5a0151f3`.

**Cause.** A monitor keeps when such an answer was emitted, and a compaction keeps that only for facts of a type that may answer. A cut gave those times their facts' new numbers, but left the list of facts as it was,
since "a compaction does not read it". So the compaction looked at another fact's type. The random tests of cuts have no stamps, and those of stamps no cuts.

**Fix.** A cut renumbers that list too (`monitor/rewrite.go`).

**A second case.** Of several like answers a cut kept the newest, which may be late while an older one was timely. The trigger was then `overdue`. It now keeps the one that was emitted first (`cut/keep.go`).

**Test.** `TestAnswersThatOvertakeTheirTriggerKeepTheirTimesThroughCuts`.
