# A slow handshake ages every event of its stream

**Found by** a tester of the promises, in a recorded run.

**How it showed.** A Go program was paused for 0.8 s while it connected. Seconds later, 50 of its 50 answers that were 0.6 s late were `satisfied`, and 50 of 50 that were timely by 0.4 s were `overdue`, in 2 of 2 runs.

**Cause.** A client's Clock frames counted from when it took up the stream, and the node's measure from when it wrote the Hello. The node takes the least lead of its clock for no transit, and that least starts at 0. So a client's delay passed for transit, until the minimum was forgotten one or two minutes later. Libraries, connectors and relays each kept an origin of their own.

**Invariant.** The client's origin is no later than the node's, so an event never ages by more than its own time on the way.

| option | finding |
|---|---|
| Take the first frame's lead as the least | A first frame that lies in a paused node would count as prompt. |
| The client counts from before its request | It keeps the invariant. But a node that stalls in the handshake then misses as much of the first frame's transit, as 2 of the test's 8 cases showed. |
| That, and the node counts from the kernel's time of the request's arrival | Chosen. The origins differ only by the request's way. |

The origin is now `Conn.Asked`, and all three senders use `Conn.AppendClock`. A connector of `5a0151f3` still counts from the Hello, so the node keeps its old origin for that, and the bug stays until the connector is replaced.

**Test.** `TestAPauseInAHandshakeAgesNoEvent` pauses the node, the client and the frame in each combination. On real nodes the tester's script then gave 50 `satisfied` and 50 `overdue`, each rightly, in one run.
