# An old identity that is reused passed as a repeat

**Recorded** by the project (R14). It is fixed for a key's first 10,000 events, which are the promised size, and **still open** past them.

**How it showed.** A source sent 300 events on one key, and then a different event with the number 2. That one was acknowledged and ignored, and the key got no mark.

**Cause.** A monitor kept digests of each source's first event and of the key's latest 256. It had nothing to compare an older one with.

**Fix.** Before digests leave the state, 256 of them are filed in a piece of 4 KiB (`monitor/digests.go`). Only an event with an old identity reads those pieces, and it fetches no values with them.
A monitor can go on without them, so they don't make its state a large one: its commits wait for no second holder, and its home still folds for a crowd.

**Failed attempt.** A build that kept the latest 10,000 digests in the state had states of 70 to 140 kB. Any key of over about 1,100 events would have waited for both holders in each commit.
We then guessed that digests in pieces would cost the same. That holds only for pieces that a new event may need.

**Cost.** A key of over 256 events takes 16 bytes of disk for each on both holders, up to 160 kB, and up to 400 bytes of its state. An old repeat at a node that is new to the key takes one more round trip.
If both holders are lost while another disk has the state, an old repeat now gets the monitor `state_lost`, since nothing shows that it is a repeat. The state has a new record, within format 3.

**Still open.** Past the first 10,000 events, only the latest 256 are compared. The state names each piece, and a repeat looks through all of them, so with no bound a long-lived key would get slower for ever.
An index on the disks by source and number would end the bug. It would be a new kind of replicated data, and was not tried. `TestAConflictPastThePromisedEventsIsSeen` is expected to fail.

**Tests.** `TestAnIdentityThatIsReusedMuchLaterIsAConflict`, `TestEveryConflictWithinThePromisedEventsIsSeen`, `TestOldDigestsOutliveTheOnlyHolderThatGotThem`, `TestAHomeThatFoldsForACrowdSeesOldConflicts`
and `TestAnOldRepeatFetchesDigestsAndNoValues` each failed without their part.

**Rerun.** Five real nodes took 10,000 events for each of 20 keys. Two lost their disks in turn, and all were then killed and started. All 200,000 repeats were acknowledged with no mark, in 5.1 s against 4.0 s before.
A reused identity on each key then got 409 and the mark in 20 of 20, against none before.
In two more runs, upgraded from each release, ten writers sent 680,000 events and many old repeats through 93 single faults, 47 of them lost disks. No key was marked, and all 102 reused identities then got 409.
