# Keeping an archive

## The problem

A trial as a new user found that raw events last a day, on the one node where they arrived. Fetching them by key into `rove check` changed 1,228 of 1,496 verdicts.
Nobody could try a rule on last week's traffic, or show an auditor who had changed a rule.

The hard part is not the copy. It is knowing what the copy lacks, when checking may never wait for it and nodes come and go.

**The invariant:** every event that a node took in before the archive's `through` is in the files once, or arrived within a gap that they list. A run with no loss lists no gap.
`TestEachEventIsThereOnceOrLiesInAGap` checks that with real trace logs, under kills of the archiver, torn files, a disk that takes no writes, and nodes that restart, leave, crash, lose files and change disks.

## Where the events come from

These were weighed, and only the last was built.

| option | why not |
|---|---|
| Events in the shards' logs, read as verdicts are | It would be exact, and survive a crash. But every attribute would be copied to two machines and synced, which is the cost that the design exists to avoid. |
| Nodes push to the archiver | Each node needs its address, a queue and a policy for a full one. The trace log is that queue already. |
| The archiver calls each node's HTTP port | The view has only peer addresses, and behind a load balancer the others can't be reached. |
| **It polls each trace log through any node** | One call a second for each node, over the links that `rove explain` uses. |

The price is that a node's crash is always a gap, since its log is not synced. Nobody can tell whether its last half second had events.

## How a loss shows

A log can lose events in six ways: a full queue, a failed write, expiry, blanking, a crash and a new disk. Recording each would take six mechanisms. So each event gets a number when it is appended, in four bytes that a bundled record did not use, and a reader that sees the numbers skip has a gap between the two times.

Three guesses were wrong:

- New logs first began at 1. The random test found the hole at its second seed: a node that had been read while still empty took events, and came back with a new disk, whose first number was just the one expected. A log's origin is now drawn at random.
- The numbers were thought to cover every change of disk. Among 700 seeds, one replaced the disk of a node that was known and had not yet been read, so that the new log looked whole. The archiver now also watches the view for a displaced disk. The same sweep found that a restarted archiver forgot which nodes had been working.
- A crash first made both parts of the log doubtful. On real processes, that made a gap of 19 s for an archiver whose disk had been full, where one that kept up had 6 s. The part for short retentions was empty, so nothing bounded its loss. A part now counts as in use only once an entity is routed to it.

A node that leaves takes its log with it, and with machines leaving hourly each would be a gap. So a stopping node waits until the archivers that read it lately have confirmed its end. Ninety real nodes joined, took events and left in three waves, with no gap. Their stops took 0.15 to 1.2 s.
Nodes that came and went unseen show as ids that the view has given and no longer lists. A test has 1,000 trace logs, of which 300 leave. The archiver has not run against that many real nodes.

## References

Nodes logged an answer only if it said something. Then "no news" and "the answer was lost" look the same, and taking the second for the first accuses a healthy order. Logging only when a question goes out does not help, since an event can be refused at one node before anyone asks.
So nodes log every answer. That is the one addition to the path of events: a further append, of about 0.12 µs, for each event that has references. The archiver holds an event until its answer comes from any node. If none does, the event keeps its references and is unsure.

## The files

One summary for each hour has the files' lengths and all cursors, and is replaced after the files are synced. So a kill and a full disk have one remedy, which is to cut back to the last summary. A reader needs nothing else to find a missing hour or a short file.
Lines of progress among the events would have served too, but every other tool would have had to skip them.

Repeats are known by a hash of 96 bits and their [earliest time](bugs/archive-repeat-read-first.md), for the last two to four million lines. With 64 bits, an archiver at 100,000 events/s would lose an event to a collision about once in a year or two. Knowing all repeats would take an index of a day's events.

Compression was measured on 357,870 events of the Kestrel workload, of 711 bytes a line, in CPU time on a shared machine, once each.

| format | bytes an event | µs to write | µs to read |
|---|---|---|---|
| gzip 1 | 54.0 | 1.4 | 0.41 |
| gzip 3 | 50.0 | 1.5 | 0.43 |
| **gzip 5** | 46.6 | 1.9 | 0.38 |
| gzip 7 | 44.9 | 3.4 | 0.35 |
| zstd, fastest | 38.0 | 1.3 | 0.37 |
| zstd, default | 36.3 | 1.5 | 0.29 |

zstd is a fifth smaller. gzip won because every language's standard library and `rove check FILE` read it, and neither limits the speed. The workload's attributes repeat much, so real events will be larger.

## The role

A token to read shows one key's raw events to someone who knows the key. An archiver takes all of them, so that token is too widely held. The token to administer would put the power to change rules on the archive's machine. So there is a token to archive.
Tokens have no names, and a hash of one would let a reader test guesses. A change is therefore signed `administrator` or `set:NAME`.

## What it costs

Five nodes, the load and the archiver shared a quiet machine of 32 cores. Each figure is from three runs of 16 s at 100,000 events/s, with a new seed each, in turn with the others.

| | nodes' CPU, s | p50, ms | p99, ms |
|---|---|---|---|
| before this change | 71.7, 60.9, 59.4 | 57, 47, 47 | 190, 73, 75 |
| with no archiver | 64.1, 57.6, 59.6 | 50, 47, 47 | 108, 74, 74 |
| with one | 71.6, 68.5, 71.0 | 50, 48, 49 | 81, 77, 79 |

The machine was disturbed in the first run of the first two rows. Being read costs the nodes about a sixth more CPU, and a verdict about 2 ms. The archiver took 14 to 15 s of CPU, or 8 µs for an event and its share of the verdicts.
Two parts kept up with 250,000 events/s, at 20 s of CPU each. The verdicts' p99 was then 124 to 520 ms, and there is no run at that rate without them to compare with.
