# A gRPC handler's own refusal marked its caller

Found by a second tester of the clients. It came with [the mark for unreadable replies](grpc-unreadable-reply.md).

**How it showed.** A handler set a header and answered `RESOURCE_EXHAUSTED`, and the caller tried again. 10 of 10 correct parcels were inconclusive.

**Cause.** A header, an empty trailer and that code or `INTERNAL` were taken for a reply that gRPC could not read. A handler with an empty flow gives the same.

**Fix.** The error's text must also start with `grpc: `, as gRPC's own errors about a message do.

**Cost.** It leans on that text. `TestAReplyThatCannotBeReadMarksItsCaller` fails if gRPC changes it.

**Test.** `TestAHandlersOwnErrorMarksNobody` had marks without the fix.

**Rerun.** 10 of 10 were satisfied.
