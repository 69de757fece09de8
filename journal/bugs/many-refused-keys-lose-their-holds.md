# Full disks made timely answers overdue past 256 keys

**Found** by a reviewer of the tests. If full disks refused the events of over 256 keys, timely answers among them were `overdue` after 15 s, and their keys could expire.

**Cause.** A watermark names only 256 keys, and a full shard [can't wait as a whole](retries-keep-full-disks-full.md).

**Fix.** The home already learns each refused event's key from a letter, so on a shard that lacks room it holds those keys itself. A filter in the watermark was suggested and not built. It would change the rounds' messages, and its false hits would hold other keys for good.

**What failed.** The first version let 6,000 held timers fill the part of the index that a home reads ahead, so no other key's deadline fired. The home now reads past the timers that their keys hold.

On three real nodes whose disks refused 20,000 timely answers for 35 s, all were `satisfied`. The 100 late and 100 absent answers beside them were `overdue` while the disks were still full.

**Cost.** A key whose sender keeps retrying does not expire, so it makes no room. Keys past the 131,072 events that a node remembers still lose their holds. So do those of events that are no answers in an overload, which sends no letters for them.

**Tests.** `TestATimelyAnswerCountsAmongManyKeysThatFullDisksRefuse`, `TestAKeyStaysThoughFullDisksRefuseItsEventAmongMany` and `TestKeysThatFullDisksRefuseHoldNoOtherKeysDeadline`.

## What is still open

A tester of deadlines showed the first two on real nodes. Each test here is expected to fail.

- If every stored key has a refused event, nothing expires and the disks stay full. With 14,800 keys and a retention of 30 s, events were still refused after 90 s, where `4e200e32` took them after 18 s (`TestExpiryMakesRoomThoughFullDisksRefuseAnEventOfEveryKey`).
- The home lists the keys once a round, but stops waiting for the shard as soon as the view calls it full. So disks that filled again made 841 of 1,000 timely answers `overdue` (`TestATimelyAnswerCountsThoughDisksFillAgainBetweenItsTries`).
- `TestATimelyAnswerCountsThoughFullDisksRefuseMoreThanANodeRemembers` and `TestAKeyStaysThoughFullDisksRefuseMoreThanANodeRemembers` show the limit of 131,072 events.
