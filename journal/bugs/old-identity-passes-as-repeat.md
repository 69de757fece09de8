# An old identity that is reused passed as a repeat

**Recorded** by the project (R14). It was fixed first for a key's first 10,000 events, which are the promised size, and then for all.

**How it showed.** A source sent 300 events on one key, and then a different event with the number 2. That one was acknowledged and ignored, and the key got no mark.

**Cause.** A monitor kept digests of each source's first event and of the key's latest 256. It had nothing to compare an older one with.

**Fix.** Before digests leave the state, 256 of them are filed in a piece of 4 KiB (`monitor/digests.go`). Only an event with an old identity reads those pieces, and it fetches no values with them.
A monitor can go on without them, so they don't make its state a large one: its commits wait for no second holder, and its home still folds for a crowd.

The state names each such piece, so at first the filing ended at 10,000 events. Now the names of 40 pieces go into a folder, which is a piece too, and those of 8 folders into a higher one (`monitor/folders.go`).
A folder says for each source how far its digests are filed, so a repeat finds its way down without a scan. Making a folder takes only what the state has, so a new event still reads no piece.
On a key of a million events the state stays under 8 KiB, and an old repeat at a new host takes up to four fetches.

**Failed attempt.** A build that kept the latest 10,000 digests in the state had states of 70 to 140 kB. Any key of over about 1,100 events would have waited for both holders in each commit.
We then guessed that digests in pieces would cost the same. That holds only for pieces that a new event may need.

**Cost.** A key of over 256 events takes 16 bytes of disk for each on both holders until it expires. `rove check` keeps them in memory: one key of five million events took 188 MiB and 2.0 s, against 66 MiB and 1.5 s. Its state has up to 400 bytes more, and 100 more each time that the key grows eightfold. An old repeat at a node that is new to the key takes one more round trip.
If both holders are lost while another disk has the state, an old repeat now gets the monitor `state_lost`, since nothing shows that it is a repeat. The state has three new records, within format 3.
The repeat of an event that once waited for its past reads back through the folders of that wait. A large state's digests count toward the 1 MiB that its home logs whole for a missing holder, so past 60,000 events its hop waits for a copy.

**Wrong guess.** We thought that going past 10,000 would take an index on the disks, as a new kind of replicated data. No state of bounded size can tell all conflicts, but pieces already lie outside it.

**Tests.** `TestAnIdentityThatIsReusedMuchLaterIsAConflict`, `TestEveryConflictWithinThePromisedEventsIsSeen`, `TestOldDigestsOutliveTheOnlyHolderThatGotThem`, `TestAHomeThatFoldsForACrowdSeesOldConflicts`
and `TestAnOldRepeatFetchesDigestsAndNoValues` each failed without their part.
`TestAConflictPastThePromisedEventsIsSeen` failed without the folders. `TestAnIdentityThatIsReusedPastThePromisedEventsIsAConflict`, `TestOldDigestsCostAKeyLittleHoweverLongItLives` and `TestValuesAndNamesKeepTheirPiecesAmongFolders` cover them too.

**Rerun.** Five real nodes took 10,000 events for each of 20 keys. Two lost their disks in turn, and all were then killed and started. All 200,000 repeats were acknowledged with no mark, in 5.1 s against 4.0 s before.
A reused identity on each key then got 409 and the mark in 20 of 20, against none before.
In two more runs, upgraded from each release, ten writers sent 680,000 events and many old repeats through 93 single faults, 47 of them lost disks. No key was marked, and all 102 reused identities then got 409.
With 100,000 events on each of 6 keys and the faults of the first run, reused identities past the first 10,000 got 409 in 6 of 6 with folders, and in none without. The 600,000 repeats took 13.4 s against 10.7 s.
Upgraded from `fd5eef8`, four keys then took 2.5 million events through 38 single faults, 18 of them lost disks. No key was marked, all repeats were acknowledged, and 40 of 40 reused identities got 409.
