# A forgotten key's stand-ins never reached a busy node

Found by the suite on a busy machine, where `TestAForgottenKeyThatHadOverTenThousandEventsCountsAsNew` failed.

**How it showed.** With six copies of that test on two cores, all six still had all their rows in the outbox after a minute.

**Cause.** The relay had three runs of 10,000 stand-ins under way, and a run counted only if the node took all of it. A node gives back what it has not taken in 4 s.
So one that was slower than that got the same 30,000 events again and again, and spent its time on keeping and refusing them.

**Fix.** A run has as many as the node took in a quarter of a second of the last one, from 500 to 10,000. The first has 500, and so has one after a failure. Shorter keys' stand-ins count against the window of rows.
The same six copies then passed in 7 s each, on a machine that was less busy otherwise.

**Wrong guess.** We suspected a recent change to long keys. But a profile showed little time in the engine, and the four keys took 1.3 s on an idle node, against 14 s with `4e200e32` on a busy one.

**Cost.** A key of over 500 forgotten events takes one more round trip.

**Test.** `TestStandInsReachANodeThatNeverTakesManyInARow`.
