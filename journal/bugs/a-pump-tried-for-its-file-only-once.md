# A pump tried for its file only once

**Found** by a tester of the rings, in three forms. In each, the events were lost.

- Programs with no URL that started on a nearly full tmpfs never delivered anything, even once it was empty. They got no mark.
- After a cleaner had deleted their files and the agent had restarted, nothing that such programs emitted was checked again.
- A Java service emitted in its own shutdown hook while its node died. The library's hook had removed the files, and the process counted as finished, so it got no mark.

**Cause.** The Python, Node.js and Java libraries made their files at the start, and mended only the socket.

**Fix.** At each tick with no local line, a ring with no linked file makes one under the same name, and moves its blocks from memory to slots. The header says `in_memory` until the last has moved, so a kill in between is marked. A header and a socket may use half of the spare quarter of the tmpfs, since a drainer that finds them gets the blocks on its line.

A writer with a local line keeps its deleted file. Its drainer has that open, and one of `13add524` would never read a second file under the same name. It moves its blocks only once all is settled, since a drainer that searches for damage meanwhile could take one for missing.

**Cost.** The move holds emits up while it copies, for a backlog of at most the buffer's size. Moving a block at a time would need the old mapping to live beside the new, in three languages, for a rare event.

**The same part had three more faults,** which were only read. A socket refused between `bind` and `listen`, which looked like a death, so it now gets its name by a rename. An exit could remove a ring with events if its local line ended between two checks. Java's `stats` read the mapping after `close`, when a drainer may have cut the file short.

The tests are the random `TestEveryEventArrivesOrItsProcessIsMissed`, `TestADeletedRingIsMadeAnewWithItsEvents`, `TestARingThatFoundNoRoomGetsItsFileLater`, `TestADrainerFindsAProgramThatHasRoomOnlyForItsHeader`, and Java's `anEventOfALaterHookIsLeftInAFileIfItsNodeHasGone`.
