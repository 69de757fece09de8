# One clock that leapt expired live data everywhere

**Recorded** by the project (R6), from the simulator, where it had been mended in the checker only.

**Cause.** The cluster ran by its fastest monotonic clock. The node whose clock had leapt also fired its own shards' deadlines before it heard from anybody.

**Fix.** Others [no longer follow a large step](returning-node-makes-time-leap.md). The node itself can't tell a leap from a pause, so after a gap of over a second it does nothing but
control traffic until another node's message agrees with its time. If a working node is behind, it starts again and takes that time. If it hears nobody for 2 s it goes on, as a node that is cut off.

**Cost.** After a pause of over a second, a node drops data frames until its next fresh control message, which is a round trip or a heartbeat. A clock that runs fast without steps is still followed.

**Test.** `TestOneClockThatLeapsMovesNothing` lets each node's clock leap in turn, among three and five. It failed without the fix. No script shows it on real nodes.
The tests that travelled in time through one node's clock now move all clocks, with `JumpClocks`, by the same amounts and with the same assertions.
