# Why the timeouts of a crowded key came 20 to 85 s late

Recorded runs on starved cores, with repeated pauses of all nodes, showed such timeouts on a key with 300 writers. We repeated that with a build that logged what held each deadline.

One came 44 s late. Up to 507 of its key's events were getting 503 again and again, and each such event holds back the deadlines that it came in time for.
These held all of them, since an event that a home first hears of during a grace counts as in time (`shard/held.go`). Each pause began another grace. The deadline was free once the last of them had been taken or had lapsed.

We changed nothing but the manual. A sender's retry does not say when it first tried, so a home that was away can't tell an event that came in time from a later one. To fire would risk a false `overdue`.
