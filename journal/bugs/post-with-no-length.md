# A post got 200 with its events unread

**Found by** a tester of the HTTP interface (a lead). A post with no `Content-Length`, or in chunks under HTTP/1.0, got `{"acked":0}` although events followed its head.

**Cause.** Such a request has an empty body by the protocol.

**Fix.** Posts of events and puts of rules that state no length get 400.

**Test.** `TestABodyOfNoStatedLengthIsNotTakenForAnEmptyOne` got 200 twice without the fix.
