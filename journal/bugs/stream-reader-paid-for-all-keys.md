# The reader of a stream paid for all of its keys so far

**Found by.** A tester of the Go client.

**How it showed.** After 30,000 keys, each gRPC message cost its reader 4.5 ms and 4 MiB.

**Cause.** A message's token was joined with the flow's, which copies that, and nothing bounded it. What a stream had brought since a branch began was copied likewise.

**Fix.** A message's keys enter a flow one at a time, as those of events do, and so within the same bound. A message cost 35 µs after 12,000 keys, and 37 µs after 20,000.

**Cost.** A reader is unsure of the keys past its flow's 10,000, and reports that once. The manual had always said so. A message that has a reference or is lossy still copies the flow.

**Test.** `TestAStreamsMessagesCostTheSameHoweverManyCameBefore`.
