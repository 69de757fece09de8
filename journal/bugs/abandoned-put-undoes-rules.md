# A put that was given up undid newer rules

**Found by** a tester who checked a record of requests (record-6). A `PUT /v1/rules` timed out at a frozen node. Its caller closed the connection, and stored newer rules elsewhere. When the node woke, it stored the old file as the newest version, and an unpaid release got no violation.

**Cause.** The request waited in the socket, and the node carried it out whenever it read it. A request that had left the node could also reach the leader up to 4 s late.

**Fix.** A change is made only if its caller is seen to wait, and only on top of the last change from before that moment (`httpapi/change.go`). The node confirms its view, notes the last put or withdrawal, and then looks at the socket. The leader refuses the request if any other change has come between, also one that made no new version. If the caller still waits, the node tries again.
A caller that gives up closes its connection before it makes a later change. So either the node sees the close, or the later change comes after the noted one. `rove recover` in all its forms gets the look at the socket too.

**The first idea** was to skip a request whose context has ended. But a caller that only shuts its sending side, as `nc -N` does, ends the context too, and [must be served](half-closed-callers.md). The two look alike until something is written. A `100 Continue` would do, but simple clients take it for the answer.
So the node sends the `H` that every answer begins with. A closed socket resets the connection, and a half-closed one acknowledges the byte.

**Cost.** A change takes one more round trip to the leader. A proxy that keeps its connection to the node open after it has told its caller to give up still counts as waiting. Only Linux can look at the socket.

**Test.** `TestAPutThatWasGivenUpNeverUndoesALaterOne` freezes real nodes, and found the old rules in force without the fix. `TestAChangeThatComesLateUndoesNoLaterOne` and `TestAChangeWhoseCallerHasGoneIsNotMade` failed too, and cover the two halves. The tester's script now holds through six pauses.
