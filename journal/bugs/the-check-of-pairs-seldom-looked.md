# The simulator's check of pairs seldom looked

**Found** by a review of loosened tests. The check that two disks never publish alone beside a third that they hear looked at a third in 17 of 450 seeds. Only scripts found its planted bug.

**Cause.** A fault on any machine turned it off. It also left out thirds that had no view yet, which hid [a real bug](a-pair-ignores-a-restarted-third.md).

**Fix.** Troubles are kept for each machine and link, and only those of the pair and the third count. Each verdict is judged when it is first published, against every holder that has joined and runs.
`TestRandomPairs` keeps failing the machines and links of a small cluster, so that pairs are common. It must find the planted `pair-ignores-the-third`, and does so at its sixth seed.

**Left as it is.** Runs with processor costs or late frames still turn the check off, since they put no bound on a beat's delay. The outside audit has no such check.
