# A backlog that full disks refused holds other keys' timeouts

**Found** by [the check from outside](../the-promises-of-the-fourth-release.md), in which timeouts were up to 42.5 s late after full disks, a power cut and a drain. A review of the tests noted that nothing in the suite would see that.

**How it shows.** We scripted that sequence on eight simulated nodes. By itself it leaves timeouts 4 to 8.7 s late, which is within the promise.
We then had the full disks refuse a backlog of other keys too, which its sender works through afterwards. Timeouts are then late for as long as that takes, with no overload, and also with no power cut.

| backlog | its sender takes, s | latest timeout, s late |
|---|---|---|
| 4,000 events | 4 | 10.7 |
| 4,000 | 40 | 43.7 |
| 4,000 | 80 | 83.7 |
| 200 | 40 | 43.3 |
| 4,000, and all nodes lose power | 40 | 3.7 |

We chose those 40 s. So this is a way to get the first run's lateness from its faults, and no proof that it was that run's cause.

**Causes.** There are two, and both last because [each return prolongs other leases](holds-without-a-bound.md).

- Past 256 waiting keys, a watermark names their shards, and so holds all their keys.
- Several nodes may have refused one event, and a registrar passes the word of its commit only to the last that told it. The others go on holding its key.

**Failed attempt.** A node told the registrars again of each event that it had held for 6 s, and watermarks named up to 8,192 keys. The timeouts that were over 12 s late fell from 227 of 278 to 5, but the latest was still 43 s late.
With word of every commit sent to the registrars as well, 4 were left. We did not trace those. It costs letters and large words just when a cluster is behind, so it was not kept.

**Tests.** `TestTimeoutsArePromptThroughFullDisksAPowerCutAndADrain` holds the plain sequence to 10 s. `TestABacklogThatFullDisksRefusedHoldsNoOtherKeysTimeouts` is expected to fail.
