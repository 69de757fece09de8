# One failed poll leaves a worker's later forks unsure

Found by a tester of [doubting by host](replaced-answers-guessed-by-route.md). The doubt [now settles](../doubts-that-now-settle.md).

**How it showed.** A Go worker polled a service with no flow, and a proxy answered once with 502. Ten later jobs, each forked from no flow, were all inconclusive.

**Cause.** The 502 may have replaced an answer that had events, and a fork from no flow goes on from the work that got it.

**What failed.** With no doubt for calls that have no flow, a release after a replaced answer stayed sure and lacked its payment. The caller gets the same bytes in both cases, and later good answers say nothing of that one. A false violation is worse, so the doubt stays.

Work stays judged if the polled path is in `ROVE_UNINSTRUMENTED`, the poll has a flow of its own, or each job begins with `Import`.

**Test.** `TestAFailedPollThatIsNotListedLeavesLaterWorkSure` had both cases. `TestARefusalOrAFailedPollHidesNoViolation` has the verdicts.
