# A method's first late event was lost at a full or stopping gRPC server

Found by a tester of the fixes to the clients.

**How it showed.** A caller emitted between its last message and `CloseSend`, for the first time on that method. The server was in `GracefulStop` or at `MaxConcurrentStreams`. The handler neither followed the event nor was marked, which gives a false violation.

**Cause.** The call that brings the last token could not reach the server, and the stream had [promised none](grpc-streams-lose-order.md).

**Fix.** The server gets no byte that tells of the failure, but it knows two things: whether it could have taken a call, and how long its handler waited for the half-close. A caller that fails searches for a whole second, which it now also does if it can't connect. So a handler is marked if it has waited over 0.5 s while its connection was full or the server was stopping.

**Other ways.** These were weighed on paper. To mark with no regard to the wait would hit every upload on a busy server, or during a deploy. To count the time since the last message would hit every slow handler there. A connection that ends at `MaxConnectionAge` looks like a server that stops, and to mark for it would hit the end of each long stream, so it is left out.

**Cost.** A caller with no news that pauses for over 0.5 s before `CloseSend`, just while the server is full or stopping, is now marked with its handler. A first late `CloseSend` to a stopping server takes 1 s. The server counts each connection's calls, and reads three unexported fields of gRPC.

**Test.** Both cases of `TestAHalfCloseCarriesOrderToAServerThatTakesNoMoreCalls` had no mark without the fix. `TestAPauseBeforeAHalfCloseMarksNothingWhereThereIsRoom` guards the other side.

**Rerun.** On real processes, ten uploads at once to a full server and ten to a stopping one were all inconclusive in place of violated. Ten that paid earlier filled the server too, and stayed satisfied.

**Still open.** A handler that is behind with its messages finds the half-close at once, so it sees no wait (`TestAFirstHalfCloseMarksAHandlerThatIsBehindOnAFullServer`). Nothing was tried for a handler that net/http serves, whose server does not tell it of its limit.
