# A gRPC reply that could not be read was not marked

Found by a tester of the clients (a lead of the clients' list).

**How it showed.** It was read in the code, and then shown by the test below.

**Cause.** gRPC gives up on a reply that is too large without waiting for the trailer.

**Fix.** A call that has a header, no trailer, and such an error marks its flow.

**Cost.** A server that answers `INTERNAL` or `RESOURCE_EXHAUSTED` after a header, with no trailer of ours, marks its caller too.

**Test.** `TestAReplyThatCannotBeReadMarksItsCaller` had an empty past without the fix.

**Rerun.** The lead has no script.
