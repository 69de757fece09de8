# In a trace, a call that got 409 did not follow its server

**Found by** a tester of the clients, with OpenTelemetry's JavaScript SDK.

**How it showed.** A server charged and answered 409, and its caller awaited that and shipped. `require: Charge.end` was `violated`, with no note.

**Cause.** A client's span that had failed was taken to have given up. But the conventions call every status from 400 on a failure. A client with two servers, as after a redirect, lost its edges with no mark too.

**Fix** (`replay/span_answers.go`). A failed client follows its server if both record the same refusal, in HTTP or gRPC. If the server records no status or another, or there are several servers,
what follows the client's end is `inconclusive`.

A tester of the fix got the same false violation where both ends recorded `UNAVAILABLE`, and with the tags of Brave, Envoy, Connect and Micrometer. Those tags are now read.
`UNAVAILABLE` at both ends may also be a broken connection, so it is `inconclusive` unless `--awaited` is given.

**Cost.** Such a file gives other events than before, so sending it again to the same entity gives conflicts.

**Tests.** `TestACallThatIsRefusedFollowsItsServer`, `TestATablesRefusedCallFollowsItsServer` and `TestACallWithTwoServersMayFollowEither` failed without the fix. The tester's script now holds.

**Unknown tags.** A refusal under any other tag counted as none, and still gave the false violation. We first tried marking every failed call with no status whose server ended in time. A plain timeout then left all the rest of its trace unjudged, so we took it back.
Now the burden is the other way round. Such a call is marked unless its error says that it timed out, was cancelled or lost its connection, so an unknown wording costs a mark and gives no wrong verdict. A span that says so is taken at its word, as is gRPC's `DEADLINE_EXCEEDED`.

A client that takes a 304 for a failure also follows its server now. Five rows of `TestACallThatIsRefusedFollowsItsServer` failed without that. Two of them had demanded no order for a server's 409 that the client had under an unknown tag or not at all, which was this bug. The failed span in `TestSpansGiveOnlyTheOrderThatTheyRecord` now says that it timed out.

**A refusal that speaks of a timeout.** A tester of that fix had a server refuse with a `LockTimeoutException`, which its client repeated, and another with a 409 that the client's error named beside a URL with `timeout=5s`. Both calls were taken to have given up, with no mark.
A client's words now count only if its server's error has none like them, and they don't name the server's status. Two more rows of that test failed without this, and `rove replay` then marked the tester's three files. A cancellation that both ends record is now marked too, unless the server took longer.
