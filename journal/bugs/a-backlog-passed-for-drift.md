# A long backlog passed for the drift of a clock

**Found by** a tester of the limits.

**How it showed.** Under overload, with no fault and no setting, about 800 of 2,900 answers that were 1 s late were `satisfied`. All had triggers from the 106th second on.

**Cause.** A node [measures a stream's wait](busy-socket-hid-a-records-wait.md) against its quickest frame, which it forgot after one or two minutes, since clocks drift. If every frame waited for that long, the least wait counted as none. Triggers were then dated too late.
Relays, connectors and drainers share that code. The old test had no pause of over 10 s.

**Invariant.** An emit lies between `Emitted - Earlier` and `Emitted`, and a wait that nobody measured only widens that.

**Fix.** The node keeps two bounds on the offset of the clocks, which part by a 5,000th of the time in each direction. Answers are dated by the upper one, and triggers by the lower. They close again at a quick frame, once the stream has been read as it comes for a second.

| option | finding |
|---|---|
| A window of an hour | A tester's patch passed no late answer in 3 minutes. It only moves the bug, and lets an hour's drift count as a wait. |
| Only an upper bound that may rise | It takes 0.25 s of a wait for drift after 21 minutes. |
| Close the bounds at any frame that is as quick as the upper one | The upper one reaches a standing queue in the end. |
| Close them when the stream's flag `backlogged` is off | A read that happens to end between two frames clears that flag, and a wait for memory never sets it. |

**Cost.** In an unbroken overload, a trigger counts from up to 24 ms sooner for each minute of it. So a timely answer near its deadline can be `overdue` then.

**Test.** `TestAnEmitLiesWithinItsSpanThoughClocksDriftInALongBacklog` mixes hours of calm, idleness and overload under drifts of up to 195 in a million. It failed in its first seed before the fix.
