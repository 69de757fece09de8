# Full disks make timely answers overdue past 256 keys

**Found** by a reviewer of the tests. If full disks refused the events of over 256 keys, timely answers among them were `overdue` after 15 s, and their keys could expire.

**Cause.** A watermark names only 256 keys, and a full shard [can't wait as a whole](retries-keep-full-disks-full.md).

**An attempt that was built and undone.** The home already learns each refused event's key from a letter, so on a shard that lacks room it held those keys itself. A filter in the watermark was suggested and not built. It would change the rounds' messages, and its false hits would hold other keys for good.

**What failed.** The first version let 6,000 held timers fill the part of the index that a home reads ahead, so no other key's deadline fired. The second read past the timers that their keys held.

On three real nodes whose disks refused 20,000 timely answers for 35 s, all were `satisfied`. The 100 late and 100 absent answers beside them were `overdue` while the disks were still full.

We knew that a key whose sender kept retrying made no room, and wrongly took that for a mere cost. Keys past the 131,072 events that a node remembers still lost their holds. So did those of events that are no answers in an overload, which sends no letters for them.

**Why it was undone.** A tester of deadlines retried an event for every stored key on real nodes. The events waited for room, and expiry waited for the events. With 14,800 keys and a retention of 30 s, all events were still refused after 90 s, where `4e200e32` took them after 18 s. Disks that never recover are worse than this bug.
To hold only the deadlines, and let expiry go on, would not do. A key with an open deadline does not expire, so retried answers would keep the disks full in the same way.

The attempt also had a hole. The home listed the keys once a round, but stopped waiting for the shard as soon as the view called it full. So disks that filled again made 841 of 1,000 timely answers `overdue`. Without the attempt, all 1,000 are.

**Tests.** `TestExpiryMakesRoomThoughFullDisksRefuseAnEventOfEveryKey` failed under the attempt, both with and without open deadlines.
The bug is open, so `TestATimelyAnswerCountsAmongManyKeysThatFullDisksRefuse`, `TestAKeyStaysThoughFullDisksRefuseItsEventAmongMany` and `TestATimelyAnswerCountsThoughDisksFillAgainBetweenItsTries` are expected to fail.
