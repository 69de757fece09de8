# A timely answer was overdue if the host of its retry crashed

**Found** by the author of [the second fold](../a-late-commit-settles-no-earlier-try.md). A cut-off node refused a timely answer. Another committed the retry as late, and crashed before the cut ended.

**Cause.** That host's memory had the only copy that could be folded again.

**Fix.** Before it commits an answer as late, a host sends it to the shard's registrars. One of them folds its copy only if the host is down or has started again, and an earlier arrival is still awaited.
The stamp is the one that the home would have sent the host, so no new source of time is trusted. A copy that went after the commit would race the crash.

**Cost.** A late answer takes up to two more messages, and a node keeps up to 16 MiB of such copies for 12 s. It needs format 5. An overloaded cluster sends none, so the old behaviour remains there.

**Tests.** `TestAnArrivalCountsThoughTheHostOfItsRetryCrashes`, `TestAnArrivalCountsThoughAHolderCrashesAfterItsRetry` and `TestALateAnswerDoesNotPassOnceTheHostOfItsRetryHasCrashed`.
The first drops the copies in its case with no cut, so that it still finds a home that corrects no arrival.
