# A repair near capacity

It supersedes what [copies-that-yield](copies-that-yield.md) and [groups-of-senders](groups-of-senders.md) leave open about a repair beside a backlog.

## The problem

Five nodes and their load shared three cores, with 3 million sleeping monitors and 13,000 events/s. After a kill, the repair had left verdicts 43 s late.
We repeated that with `bench/soak --live 3000000 --rate 13000 --every 3s calm kill`, and sampled all processes with `perf`.

| percent of a core | calm | early in the repair | 30 s later |
|---|---|---|---|
| merges | 0 | 57 | 32 |
| reading and storing copies | 0 | 26 | 27 |
| the collector | 2 | 32 | 42 |
| the load and HTTP | 39 | 28 | 46 |
| the core's messages and cold reads | 111 | 72 | 47 |
| events/s, about | 13,000 | 10,000 | 5,000 |

Each goroutine gave way by itself, for at most 20 ms, so together they still took a third of the cores. Nothing asked whether the events kept up.
A backlog then feeds itself, since refused posts come again, hold connections and make garbage.

## What was tried

Each row is one run on a busy machine, unless it has two figures. The p99 is that of the worst 3 or 5 s, and in the second runs that of the whole repair.

| design | p99, s | repair, s |
|---|---|---|
| before | 10.8; 17.2 | 49; 50 |
| the same, with `GOGC=100` | 4.0 | 39 |
| "Try shared rests for copies and merges while senders are held back", with 2 and 40 ms | 19.9 | 48 |
| the same, with 10 and 400 ms | 1.2 | a third done after 33 |
| "Try letting only merges stand aside while senders are held back" | 14.6 | 43 |
| Both rest for 400 ms while senders are held back. | 0.9 | half done after 114 |
| Merges then also wait for the copies. | 2.2 | two thirds after 113 |
| **The same, but only while some event has queued for 0.25 s.** | 0.8; 2.3 | 45; 91 |

We first guessed that the merges were the whole cause, since the fourth row had slowed the copies only a little. The fifth shows that both must stop.
The flag for a backlog stays up for 2 s after any brief queue, so near capacity it hardly ever fell. The watermarks' `crowded` bit falls with the next round.

Shared rests would give a repair a steady least speed. But that speed is a few MB/s, and an overloaded cluster could then not bring new nodes into use for hours.
So work stands aside almost wholly, and only for the first 30 s of a queue. It does so only when a yield shows that its core is wanted, so spare cores are still used.
Erasures never stand aside, since they are promised by a time, and they are what frees a full disk.

## On a quiet machine

Seven clusters ran side by side on one disk, each on three cores of its own, and runs were stopped after 62 s. Cells list three alternating runs, and the p99 is that of the worst 14 s.

| events/s | p99 before, s | after | the repair afterwards |
|---|---|---|---|
| 13,000 | 28, 13, 18 | 1.9, 1.0, 2.2 | about 60 s, against 46 to 52 |
| 15,000 | 42, 21, 23 | **21**, 1.5, 1.8 | 30 to 76% done |
| 17,000 | 31, 23, 25 | **21, 20, 13** | 40 to 72% done |

Full speed with no fault was 22,000 to 30,000 events/s before, and 24,000 to 29,000 after. A shorter run than 30 s now puts its merges off where cores are short, so it may flatter a little.

**The price is a longer repair and more room.** The four disks had up to 2.2 GB, against 1.5 before.

## A death at the peak

`bench/onemachine --live 20000 --duration 25s --rate 33000 kill` on three cores gained nothing from all that. Its p99 was 21, 14 and 14 s before, and 17, 19 and 13 after.
A young cluster's copies have one part each, and only a second part gave way. Their files took up to 59% of a core. Half of that was ext4's `recently_deleted`, while it looked for a free inode.

An import now also stands aside before its first file. These are single runs on a busy machine.

| events/s | p99 before, s | after | shards lacked a copy for, s |
|---|---|---|---|
| 21,000 | 8.4 | 4.4 | 14, and then 29 |
| 27,000 | 16.6 | **23.5** | 15, and then 41 |

**So a death on cores that are full already still leaves a long backlog.** At 27,000 they were 90% busy before the kill. With the copies stopped, the collector still went from 2 to 25% of a core, and checkpoints and views each took 8% more.
The logs that are kept for absent members are a likely cause, and a slower repair keeps those longer. We did not show that.

Small copies could share their files, and copies could resume by steps in place of all at once. Neither was tried.
