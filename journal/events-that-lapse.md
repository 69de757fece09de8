# Events that lapse

**Problem.** An event that had timed out went on waiting for good, for the sake of a missing event that may yet come. On a key that never ends, those filled the waiting room, the state and the ports of each cut.
[Four bugs](bugs/old-waiters-fill-a-long-key.md) came of that. They must go, but a repeat of one must get no second verdict, and a trigger that follows one must not pass.

| option | why not |
|---|---|
| Give each up at its timeout | One event that is a minute late would end its flow for good, also on a short key. Today that flow recovers. |
| Move them into rows, and bring them back when the gap is filled | On paper. Each missing event would need a list of those that wait for it, and an adoption would have to rewrite their values. |
| Pass over the gap, and call what follows unsure | On paper. It is sound, but a trigger behind a gap could be `satisfied`, against the manual and the oracle. The missing event would pass for a repeat if it came. |
| **Keep the newest within an allowance, and of the others only their sequence numbers** | Chosen. |

A source keeps runs of the numbers that have lapsed, and a reason. Those retire with it into its row. An event that directly follows a lapsed one can never be ready, so it lapses as it arrives, and a writer behind an old gap takes no more room.
The row of a process names its first retired generation with an unready event, so a later one that resumes lapses too.

The allowance is 50,000 events, close to where a key used to forget them, so that few flows lose a recovery that they had. Sources with ready events cost far more, since each is a port and a cut's tables are square in those. They get 2,000.

**What it does not cover.**

- A flow whose events have lapsed stays `missing_event` even if the missing event comes later. That event itself is judged.
- A source keeps 16,384 runs. An event in an older gap is not judged, and marks the key with `limit`.
- With the whole state in use, [an event can't be remembered](bugs/an-overflow-leaves-a-key-forgetful.md). Its triggers get `limit`, and the home drops any further verdict of theirs.
- Nothing lapses before `rove upgrade finalize`, since release `4e200e32` would refuse the records. Until then an event with no room is treated as in the last case.

**A mistake on the way.** The allowance first followed the other sizes of a cut. Tests make those tiny, and their false notices of drops then cost exact verdicts, so it has a size of its own. The random test at once found a crash: a process could now retire with no generation that had a ready event.
