# The manual left out two things about earlier releases

**Found by** a tester of the operator's tools, and a tester of the clients.

**Going back.** After an upgrade and a return to the copied disks, the forwarder of `fd5eef8` exited at each start, and delivered none of 150 new verdicts. That of `160ee38` exited once.
Their cursor file had moved on under the new release. The old programs can't be changed, so the steps now say to copy that file with the disks. With the copy, both delivered all 150, and neither exited.

**Half-closes.** The client of `160ee38` neither makes nor takes the call that carries order through `CloseSend`. An event between the last message and the half-close is therefore not followed if either end has that client.
The list of [crossings](../../docs/reference/crossings.md) that lose an edge named only `fd5eef8`, and now has both.

**Test.** Only documents changed. Both cases were run with the releases' own code.
