# A caller that had stopped writing was told that the cluster was down

**Found by** a tester of the HTTP interface (intake-9). Lookups, listings and puts got 503 in 40 of 40 calls when the caller shut its sending side after the request.

**Cause.** `net/http` ends a request's context at the end of the input, and the node took that for a timeout.

**Fix.** Handlers get a context that does not end with the input. Every wait has a limit of its own, and a stream notices a caller that has gone when it next writes, which is within a second.

**Test.** `TestACallerThatHasStoppedWritingIsServed` got 503 without the fix, in the clear and over TLS. The tester's script now has 40 of 40 right.
