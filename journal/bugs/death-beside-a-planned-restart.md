# A death beside a planned restart left no leader

**Found** by a tester of upgrades (backups-11). One of three nodes died while another was away for a planned restart. That one came back with its whole disk, and events were refused for all of 40 s. The manual had called it a limit.

**Cause.** There were three.

- A restarted voter counts as one whose disk may be old, and with the dead one that is a majority.
- A shard's election counts it in the same way, if the death comes before the epoch without it is sealed.
- After 3 s, a group of three went on as a group of two. The death of one of those could then never be made up for.

**Fix.** [The proof of the limit](../limits-of-any-such-system.md#voters) allows a counter outside the disk.
A process that has stopped for a restart and closed its store leaves a note in `/run/rove`, or else in `/dev/shm`. It names the process, and has a digest of the names, sizes and times of the store's files.
Every start removes the note before it touches the store. If the note fits, and the cluster knows of no later process, the node counts as one that never restarted, both as a voter and in past epochs.
One of three voters also keeps its vote for the five minutes that the cluster waits for it. All of this begins with format 7, since an earlier release would not use the note up.

| other way | finding |
|---|---|
| A note on the disk | It goes back with the disk. |
| Witnesses among the voters | [One moves the hang, and two lose a commit](../forked-histories.md#a-planned-restart-beside-a-silent-voter). |
| A random number both on the disk and in memory | On paper: older files that are copied over the store leave the number in place. |
| Take the survivor's refused connection as proof that the dead node committed nothing since | On paper: a machine that loses power refuses nothing. |

**Cost.** While one of three is away for a planned restart, a second that crashes and returns now waits for it, for as long as it is away. Before, that lasted 3 s. We chose a wait that ends by itself over one that needs `rove recover`.
A tester of restores measured it: events were refused for all of the 330 s that the first stayed away, where `13add524` took them at once. If the first never returns, this too needs `rove recover` (`TestEventsAreTakenThoughANodeCrashesAndReturnsDuringAnothersPlannedRestart`).

**What is left.** A reboot or a new container loses the note, so the bug stays there (`TestEventsAreTakenThoughANodeDiesDuringAnothersReboot`).
The note is fooled if the disk runs on another machine within its five minutes, and an exact copy from the stop is then started on the first, while the only other node that knew of that is silent.

**Tests.** `TestEventsAreTakenThoughANodeDiesDuringAnothersPlannedRestart` was the known bug, and now tries all roles and three lengths. `TestTheDiskOfAPlannedStopCountsAsWholeOnlyOnce` plays the proof's second run, and `TestAPartingNoteCountsOnceAndOnlyForTheDiskThatWasLeft` has the files.
