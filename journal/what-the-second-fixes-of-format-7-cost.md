# What the second fixes of format 7 cost

`bench/onemachine --short --duration 5s` ran the builds in turn on 32 cores, before and after these fixes. Both machines lost time to their hosts in their first runs.

| | `fc936300` | `fe2f8391` | `fc936300`, on another machine | `c40734be` |
|---|---|---|---|---|
| `stream-full`, thousand events/s | 784, 677, 828 | 638, 726, 774 | 549, 614, 715 | 532, 641, 655 |
| µs | 25.2, 25.6, 23.8 | 28.7, 26.5, 25.9 | 27.9, 26.9, 26.3 | 30.3, 29.2, 29.3 |
| `client-full`, thousand events/s | 355, 354, 398 | 299, 391, 395 | 219, 334, 328 | 313, 326, 346 |
| `overload`, µs | 35, 32, 33 | 51, 38, 44 | 53, 37, 47 | 45, 38, 44 |

**An event by stream takes about 9% more CPU, and the floor of 795,000 a second is not held.** The library's rate is the same within the noise. The overload was dearer on one machine and not on the other.

- [Logging an event as it is stored](archiving-what-was-stored.md) took `tracelog.Append` from 1.1% of a node's profile to 4.8%. It is now called for each commit, with a lock and a reading of the clock, where it was called for each batch.
  Gathering an iteration's events would win most of that back, but an event must be logged before its sender is answered. We have not tried it.
- The nodes send each other 300 bytes for an event in place of 285. We put that down to the later origin of cluster time, which makes every time longer.
- The larger window of [a late keeper](starved-holders.md) was timed by itself, on a very noisy machine. It showed no cost: 57, 47 and 38 µs in the overload, against 73, 50 and 44.

We kept all three, since the first two end wrong answers.
