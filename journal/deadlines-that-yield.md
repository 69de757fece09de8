# A flood of deadlines goes by the time that its commits take

It supersedes the fixed window and the pace of fetches in [index-by-due-time](index-by-due-time.md).

## The problem

A million deadlines that fall due together should be under 5 s late, and leave other keys' p99 within twice the calm one. A node left 512 of them uncommitted.
On three cores, that put 60 ms of work ahead of every live commit. Among [500 million monitors](five-hundred-million.md), they were 7.7 s late with half the cores idle.

## The roofline

A deadline needs one read, one run of its monitor, and four rows on each of three machines. We put that at about 15 µs, and measured about 70. We had hoped for one large cause, but the profile of five nodes is flat.

| part | share of the CPU, % |
|---|---|
| running the monitor, and proposing its entry | 7 |
| reading monitors | 12 |
| applying entries, of which the index is over half | 18 |
| checkpoints | 12 |
| merges | 13 |

The rest is mostly packets, syncs and the live traffic. **So a deadline has not become cheaper here, and both aims are missed.** On paper, firing a shard's deadlines in the order of their names would share blocks and save at most 6%.

## The window

A lane times one deadline's commit at a time. The window grows by a quarter if that took about as long as commits did before the flood, and otherwise shrinks by an eighth. A commit may take as long again for each second that the deadlines are late, so live traffic can't put them off for long.

Five nodes had 5 million monitors and 3,000 events/s, on 32 virtual cores that lost two to four to their host. Each figure is one run, and the calm p99 was 10 to 15 ms, or 32 in the last row.

| window | latest of a million, s | other keys' median, ms | their p99, ms |
|---|---|---|---|
| 512 | 4.8; 8.0 | 32; 73 | 87; 311 |
| **as long again for each second** | 5.0; 7.2 | 27; 31 | 74; 114 |
| for each 4 s | 12.2 | 21 | 69 |
| for each 0.3 s, and with 24 processors | 4.4 | 63 | 527 |

So going slower buys little: the flood's 110 checkpoints and their merges remain. After the last row we lowered the window's bound from 8,192 to 2,048, and did not measure again.
On three shared cores, a draft whose allowance grew with the square of the lateness had 100,000 deadlines 4.1 and 4.4 s late with a p99 of 200 and 190 ms, against 4.0 and 3.8 s with 752 and 806 ms.

A lane used to fetch twice what it had fired in a millisecond, and at least 16. With iterations of 5 ms and reads that wait, that never leaves 16, which gives 10,000 a second on three lanes. The real machines had shown 11,000.
It now fetches twice what a slice fires. That is by computation, and has not been tried on such machines.

## Calm deadlines that were 0.7 s late

Rounds of watermarks went from every 0.1 s to every 0.5 s as soon as one named a shard, which takes 256 keys that have waited for 50 ms. At 100,000 events/s with a p99 of 70 ms, any hiccup should do that.
They now slow down only if that lasts for 0.5 s. In the simulator, hiccups of 160 ms made deadlines 584 ms late, and now 191. That fits the real machines' figure, but we did not go back to them.

## The window lost, and is gone

We had retuned it, and mended [a bug in it](bugs/steady-deadlines-yielded-for-good.md), with no run on a quiet machine. Three alternating runs of `bench/soak --live 5000000 --lead 15s --duration 5s fill idle calm due kill` then gave this. The third's host was noisy.

| a million deadlines | `d89ab059` | `389d08fe`, with the window |
|---|---|---|
| latest, s | 3.9, 3.8, 8.7 | 4.3, 4.3, 6.3 |
| other keys' p99, ms | 51, 57, 94 | 1,555, 1,566, 224 |

So we took out `a90379ee` and `40dfe74a`, and the fixed window is back. The builds differ in much else, so that the window was the cause is our guess. The watermarks' fix stays.
