# Deadlines came late after a kill

**Recorded by the project** (R39). With 7 million ended monitors, timeouts of 1 s came [4.5 to 12.4 s after a kill](../finding-deadlines.md#measured), and the slow runs were not explained. **It did not show again, and nothing was changed for it.**

We ran `go run ./bench/idle --nodes 3 --monitors 7000000 --failover` on three cores, and then five more kills on the same disks. The last of 3,000 timeouts came 2.17 to 2.26 s after each kill, as with no monitors at all.
The earlier runs had two cores of an overloaded machine, and disks that `fd5eef8` had written. We don't know whether that or a later fix makes the difference.

The 2 s that remain are a new home's wait for the events that were held up by the failover. Without it, an event that reached a node in time would give a false `missing_event` or `overdue`.
The contract bounds only the time of `state_lost`, and [the promises](../../docs/concepts/promises.md#what-is-not-promised) name this wait, and the one for millions of unfinished monitors.
