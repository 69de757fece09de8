# A slow holder delayed marks for minutes

**Recorded** by the project (R24, with a part of R39).

**How it showed.** In the simulator, both holders of 4,000 monitors went. One came back just in time, with a disk too old for 2,000 of them, and took 8 s over each answer.
The first mark came 177 s after all were due.

**Cause.** The new home asked for 512 states at a time, and repeated that question until the answer came. It then went through all of them again, and waited for that too, because states had come during the pass.
The late answers to its repeats counted as new states.

**Fix.** Where it would have repeated a question, it asks the next one, up to 16 for a shard. So the donor gets no more questions than before. A donor that has answered every question in full is no longer awaited,
and only a state that was missing puts the marks off (`shard/donor.go`).

**What remains.** The marks still wait for one answer to each question. Until then nobody knows which states that disk lacks, and giving up would lose those that it has. The promises say so.

**Cost.** A home keeps up to 16 questions for each shard and donor, where it kept one.

**Test.** `TestASlowHolderDelaysNoMark` (verify/sim) had none of the 2,000 marks in time. It now has exactly those. There was no script to rerun.

**What does not show.** A holder in reach that sends no state at all counts as gone, and the marks come in time. `TestHolderInReachThatSendsNoStateCountsAsGone` already checked that.

R39 says that a listing of one part gets 503 if any shard is down. It does not: `TestAListingOfOnePartNeedsNoOtherPartsShard`, a new and ordinary test, lists a part whole while a full listing is refused.
A listing asks only its own part's shards, and `160ee38` has the same line for that, so the record was stale. The test runs in the simulator, below HTTP. The other parts of R24 and R39 were not looked at here.
