# In a trace, a call that got 409 did not follow its server

**Found by** a tester of the clients, with OpenTelemetry's JavaScript SDK.

**How it showed.** A server charged and answered 409, and its caller awaited that and shipped. `require: Charge.end` was `violated`, with no note.

**Cause.** A client's span that had failed was taken to have given up. But the conventions call every status from 400 on a failure. A client with two servers, as after a redirect, lost its edges with no mark too.

**Fix** (`replay/span_answers.go`). A failed client follows its server if both record the same refusal, in HTTP or gRPC. If the server records no status or another, or there are several servers,
what follows the client's end is `inconclusive`. A client that failed with no refusal still follows nothing.

A tester of the fix got the same false violation where both ends recorded `UNAVAILABLE`, and with the tags of Brave, Envoy, Connect and Micrometer. Those tags are now read.
`UNAVAILABLE` at both ends may also be a broken connection, so it is `inconclusive` unless `--awaited` is given. A refusal under any other tag still counts as none.

**Cost.** Such a file gives other events than before, so sending it again to the same entity gives conflicts.

**Tests.** `TestACallThatIsRefusedFollowsItsServer`, `TestATablesRefusedCallFollowsItsServer` and `TestACallWithTwoServersMayFollowEither` failed without the fix. The tester's script now holds.

**Still open.** `TestARefusalUnderAnUnknownTagGivesNoSureOrder` is expected to fail. We tried marking every failed call with no status whose server ended in time. That mends this case, but a plain timeout or a broken connection then leaves all the rest of its trace unjudged, under every rule.
`TestSpansGiveOnlyTheOrderThatTheyRecord` failed in all four formats, so we took it back.
