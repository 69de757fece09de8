# A message that was received twice refused the file

**Found by** a tester of the files and commands (files-18). Two shared Zipkin spans with one id in one process were an error.

**Cause.** An id could stand for a client and a server, or for parts of one span, but not for two servers.

**Fix.** Both are kept, each after the sender. A child belongs to the one that was running when it began. If that does not settle it, or two other spans have one id, the trace is marked.

**Test.** `TestAMessageMayBeReceivedTwice` got the refusal without the fix. The tester's script now holds, and so does its control.
