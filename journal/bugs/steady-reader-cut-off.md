# A slow reader that never stalled was cut off

**Found by** a tester of the HTTP interface (intake-8). A reader of 35 verdicts a second got 15,520 of 60,000.

**Cause.** Each write had a minute. The kernel held 4 MB, and wakes a writer only once a third of that has been read.

**Fix.** Answers are written in parts of 32 KiB, each with its own minute, and `TCP_NOTSENT_LOWAT` keeps the kernel to 64 KiB that it can't send yet. The parts alone were not enough: the test still failed with them.

**Test.** `TestASlowReaderThatNeverStallsIsNotCutOff`. The tester's reader now gets all 60,000.
