# Copies give way where cores are short

It adds to [moving-a-shard](moving-a-shard.md), whose gathering of reports it supersedes, and follows up [an-hour-of-churn](an-hour-of-churn.md).

## The problem

The hour's build, with five nodes on three cores beside six busy loops, had a p99 of 17 and 24 s during replacements. The present one had 0.5 and 1.0 s there, so that cause had gone, and we did not find which it was.
But with 3 million monitors and 10,000 events/s on three cores, about half of what they carry, a kill still left verdicts 13 to 22 s late.

Reading and storing the copies took only 7% of the CPU. Merges took 23 to 30%. And the view changed 440 times, each time planned by the leader and saved whole by every voter.

## What was tried

Each figure is the p99 of one run of `bench/soak --live 3000000 --rate 10000 calm kill`, on a busy machine. The repairs took 30 to 48 s in all rows. The cluster either keeps up or falls far behind, so equal runs differ widely.

| build | p99, s | changes of the view |
|---|---|---|
| before | 13.1 | 440 |
| Reports of copies go only with urgent changes. | 11.7 | not noted |
| Copies also give way. | 0.32 | 70 |
| A move's first report waits too. | 0.31 | 70 |
| before, after [the collector](keeping-the-memory-budget.md) began to keep the budget | 21.7 | 520 |
| The first two changes. | 16.6; 15.7 | 160; 180 |
| The same, with `--memory 256MiB`. | 2.0 | 110 |
| **Merges give way too.** | 2.7; 0.43 | 90; 60 |
| Copies also run only a fifth of the time while senders are held back. | 0.41; 0.46 | 90; 170 |

**The chain of views.** Waiting reports went with any change. They began epochs, whose reports caused the next change, which took the next waiting reports along.

**Giving way.** After each part, a goroutine yields its core. If that took over 100 µs, something else wanted it, and the goroutine rests four times as long, up to 20 ms. Merges that lag don't.
On paper, a low priority is worse: the collector would wait for a thread that gets no turn.

**The collector.** Near its budget a node now collects five times as often, which took 15% of the CPU during a repair. That is left as it is.

**What lost.** "Let a move's start wait, and leave copies out of the weight that begins a merge" gained nothing: the merges read 600 MB either way. The third and fourth rows had its second half.
"Run copies a fifth of the time while senders are held back" did harm at 13,000 events/s. The repair had not ended after 133 s, and verdicts were 95 s late, against 66 and 43 s without it. **So close to its capacity, a cluster still falls behind during a repair.**

## Where cores are idle

On 32 noisy cores, adding or removing a node had a p99 of 21 to 44 ms before and 27 to 64 after, against a calm 10 to 15. So **the aim of twice the calm p99 is still missed**, and more processors did not help.
That draft also took 4.4 and 7.1 s to remove a node, against 3.5 and 3.8. It rested after a yield of 30 µs, and let moves run out before it reported them. We changed both, and have not measured there since. With 400 µs, and a change for every 32 reports, the crowded p99 was 4.9 s.

## The speed on real machines

A lane sent at most 32 KiB in an iteration. At 5 ms each that is 6 MB/s, and a lost node's shards come from only about four homes. That would explain the 48 MB/s of [twelve busy machines](five-hundred-million.md).
A longer iteration now sends more, up to 256 MB/s for a node. This too is by computation only.

## A verdict that waited for 2 s

Some moves held one shard's verdicts back for 1 to 3 s. A redirect had named the new epoch before the follower's node had the view. Its question reached the last epoch's leader, which answered and then resigned, and the view then seemed to bring no news.
The view's epoch now always has questions asked again. `TestMovesHoldNoVerdictBack` failed in 3 of its 24 seeds before.
