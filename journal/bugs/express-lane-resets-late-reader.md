# The express lane reset a sender that read late

**Found by** a tester of the HTTP interface (intake-11). A sender that pipelined 600 posts and read 6 s later got 9 answers.

**Cause.** With too many answers unsent, the lane tried to hand the connection back to `net/http`, which is refused for that very reason, and then closed it.

**Fix.** It holds the next request back until the sender has read, for up to the minute that any reader has.

**Test.** `TestExpressLaneWaitsForASenderThatReadsLate` met the end of the connection without the fix. The tester's script gets 600 of 600.
