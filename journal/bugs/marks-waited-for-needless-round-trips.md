# Marks waited for needless round trips on a starved cluster

**Found by** a second reader of [the new origin of time](a-backlog-older-than-its-cluster.md), after which `TestAStarvedClusterMarksLostStatesInTime` failed in 13 of 31 streams.

**How it showed.** The first mark came as soon as ever, but the last came a turn of 1.05 s later in nearly every stream. An origin of one hour was enough.

**Wrong guess.** We looked for a time whose zero behaves differently in a cluster's first minutes, and found none.

**Cause.** Larger times make larger entries. The first 8,192 marks had just fitted in a late peer's window of 1 MiB, and now only 7,823 did. That brought out two waits, each of a round trip.

- A home gave no marks if its log had made no progress for 200 ms. Where every commit takes a second, one entry behind the full window made a shard count as stalled.
- A home gave no more marks until its last ones were committed. If a tick's budget had cut its run short, the rest waited, though there was room for them.

**Fix.** For marks, a shard has stalled only after twice the usual wait, if that is longer. A home may have 512 marks under way, whenever it began them.

| | the last of 10,000 marks, where 27 s are promised |
|---|---|
| The old origin, in 24 streams | 24.5 to 26.6 s |
| The new origin, in 23 streams | 25.5 to 28.7 s |
| With only the second wait removed, in 10 streams | 25.5 to 27.6 s |
| With both removed, in 31 streams and 39 other seeds | 22.6 to 25.5 s |

**Cost.** Where commits are slow, a shard that has really stalled can take up to 512 of a node's 8,192 places for marks within 2 s of its stall, where it had 0.2 s to do so.

**Test.** `TestAStarvedClusterMarksLostStatesInTime` has its strict form again, and fails without the fix. No real starved cluster was measured, so [that bug](late-marks-on-a-starved-cluster.md) stays listed.
