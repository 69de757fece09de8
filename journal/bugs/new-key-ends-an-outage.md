# A new event at the end of an outage made a client drop old ones

This replaces the fix in [the first entry on this loss](end-of-outage-drops-events.md).

`TestEndOfAnOutageDropsNothingThatFittedTheBuffer` once dropped 154 of 1,766 events, with the race detector on a loaded machine. Seven eighths of that buffer hold 1,592, so 20 had been acknowledged first.
That fits a slow loop whose last 20 events were still unsent when the outage ended.

**Cause.** A client took one acknowledgement of a new event as proof that only some keys stall. Repeats wait for a tick of 250 ms and new events do not, so a new one comes first if the node holds no old one just then.
The earlier entry had called this something that a client can't tell. It can't at that moment, but the next answer to a repeat tells it. A notice, a filter or a frame of notes had the same effect as an event.
The guard was also a time, so a pause of a second between an answer and the next batch would have passed it.

**Fix.** The invariant is that **only a retry makes a client drop stalled events.** That retry must follow a new item's acknowledgement, and for a second no stalled item may have gone through while new ones did.
The state is the sender's and not a stream's, since a client changes streams often during a stall.

| option, weighed on paper | why it lost |
|---|---|
| Drop after an acknowledgement, a retry and another acknowledgement | A whole outage has that shape too. |
| Drop at any retry that follows an acknowledgement | So has the start of an outage, and its end if the shards come back one by one. |
| Drop only when a new event finds no room | Go's `Emit` takes no lock, so it can't reach the sender's queues. |

**Cost.** If a whole outage turns into a partial one while the buffer is full, the keys that are well again wait a second, and for the next retry, before they have room.

**Tests.** The kit's `TestTheEndOfAnOutageDropsNothingThatFittedTheBuffer` ends the outage as a new key arrives. Without the fix Go dropped 28 of 227 events, Java 14 of 109, and Node.js and Python 9 of 73.
`TestStalledKeysMakeRoomForOthers` checks the other side in each language. On five real nodes with a fifth of the shards stalled, a Go client still had 80% of its keys judged in time from start to end.

We could not show the loss on real nodes. With two of three killed for 10 s, a buffer 95% full and 50 new events a second, neither the old Go client nor the new one dropped anything, in eight tries each.
A real node holds stalled events for a while, where the stand-in returns them at once, which probably lets an old one through first.
