# A planned restart made timeouts 9.7 s late if they waited for a dead writer's note

**Found** by a tester of the core, on real nodes. `4e200e32` has it only in a rolling restart, since a host could give up there too.

**How it showed.** 600 keys had a possible answer that named a dead writer's note. After one `SIGUSR1`, 46 to 57 timeouts were over the promised 5 s late. In a rolling restart 120 to 275 were, by up to 14 s.

**Cause.** What a home had asked, and for how long, ended with its process. The next home [learned of a question at its next occasion](a-new-home-asked-late.md), took its late start for a hindrance, and asked for 8 s more. Each change of home began that again.

**Fix.** A node that restarts or leaves sends each question that it asks as a home to a member of that key's shard, with the time at which it would have given up (`notes/heirs.go`). The heir asks until then, and for at least 3 s, and allows for its own hindrances as any home does. So a note has the time that it would have had with no restart. Nothing depends on the message: the new home still asks at its next occasion.

| on five real nodes | latest timeout before | after |
|---|---|---|
| one restart | 9.6 s late | 2.5 s |
| a rolling restart, 3 s apart | 11 to 14 s | 2.7 s |
| a rolling restart, each as soon as the cluster is healthy | not measured | 2.7 s |
| `SIGTERM` | not measured | 2.4 s |
| `SIGKILL`, for which 10 s are promised | 9.9 s | 9.8 s |

**Options that were not built.** A shorter first try for every new home is one line. But a new home can't tell whether its predecessor was cut off together with the writer, so a timely note could lose its chance. It would also leave the wait for the next occasion, which is 8 s by the third restart.

**Cost.** There is one more kind of message in format 5, and up to 1 MiB of it before a node stops. Two nodes may both give a question up, and both count it.

**Still open.** The old delay remains in format 4, and for the questions beyond that mebibyte, which holds several thousand. It also remains if the heir has started so recently that it has had no round of watermarks, which takes 0.3 s in the simulator and did not show on real nodes.

**Tests.** `TestAPlannedStopProlongsNoQuestion` fails without the fix, and `TestATimelyNoteCountsAcrossAPlannedStop` guards the notes. `TestAPlannedRestartProlongsNoneOfThousandsOfQuestions` and `TestRestartsWithNoGapProlongNoQuestion` are expected to fail.
