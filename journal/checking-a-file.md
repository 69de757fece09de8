# Checking a file in memory that follows live keys

**Problem.** `rove check` should do 500,000 events/s a core from JSON, on all cores, without keeping every key. But an
ended key may get another event at any later line, and that must be checked against its whole past.

**Where a monitor waits between events.** Weighed on paper:

- A decoded monitor for every key. No decoding, but many slices a key, all for the collector to scan.
- State bytes for every key, and one monitor that loads them for each event. Compact, but a key with 10,000 events
  costs quadratic time.
- **Chosen: bytes until a state passes 1 KiB, then a monitor of its own.** Ten keys of 10,000 events from 1,000 sources
  take 0.56 s of CPU, and a hundred take 3.3 s. Such a key is large, though: about 7 MiB of resident memory.

**Ended keys.** Forgetting them gives false violations. Reading the file twice fails on a pipe. So an ended key that
waits for nothing lingers behind the next 512, then goes to an unnamed temporary file. The index maps 32 bits of the
key's hash to an address, and records with one hash are chained on disk. Memory thus still grows with all keys, but
slowly: 500,000 ended keys peaked at 85 MiB and 5 million at 241 MiB, or 36 bytes a key with the collector's slack.

**All cores.** Blocks of lines are parsed in parallel, and each key belongs to one folder, which sees the blocks in
order. Verdicts are written in the order of their lines, so the output is the same bytes on any number of cores.

**What was slow.** The input is 5,998,381 parcel events of 593 bytes, with 80,000 keys live and the rule "released
after cleared, then paid". We expected JSON to dominate. The first profile, on one core, said otherwise:

| part | share |
|---|---|
| finding the key in a Go map | 24% |
| parsing | 23% |
| loading the state, a third of it waiting for its bytes | 20% |
| folding the event | 12% |

A lookup was four cache misses in a row: the map's group, the slot, the key's bytes, the state's bytes. The key and
the state now share one buffer, the table is our own, and a folder reads ahead for 32 events at once so that the misses
overlap. Alternating runs on one core of a machine under other load:

| | seconds | events/s |
|---|---|---|
| Go map | 9.7, 11.7 | 510,000 to 620,000 |
| own table, reading ahead | 8.3, 7.9 | 720,000 to 760,000 |

**First result.** The same file from the page cache, three runs each, on a 32-core AMD EPYC virtual machine with a load
average near 20 from other work. The 4,941 violations are exactly those that the generator planted.

| cores | seconds | CPU-seconds | peak memory |
|---|---|---|---|
| 1 | 8.0, 7.7, 8.3 | 8.0, 7.7, 8.4 | 105 MiB |
| 4 | 3.2, 2.8, 2.6 | 12.5, 10.6, 10.0 | 120 MiB |
| 32 | 1.05, 1.00, 1.03 | 17.3, 16.3, 17.6 | 194 MiB |

One core does about 750,000 events/s, or 600,000 with the six rules of `examples/rules`. More cores cost more CPU an
event: 480,000 to 600,000 events a CPU-second on four, and only 350,000 on 32, which misses the target.

**Why more cores cost more.** Profiles on 1 and on 32 cores put parsing at 4.1 and 4.3 s, and folding at 6.6 and 14.8 s.
The extra time was in the first touch of the key, the source and the type: a folder followed pointers into text that
another core had parsed, several cache misses an event. So:

- The parser packs what a monitor needs into one buffer for each folder, without attributes that no rule reads.
- One goroutine a core both folds and parses, so it seldom sleeps and moves.
- Each worker reads its own part of a plain file. With one reader, 32 cores took 1.3 to 1.4 s; with this, 1.0 to 1.2.
- The index of ended keys is an open hash table that is read ahead too, and archived keys' memory serves new ones.

6,120,772 events, alternating runs, with a load average of 20 from other work. The output is the same bytes.

| cores | seconds before | now | CPU-seconds before | now |
|---|---|---|---|---|
| 1 | 8.5, 9.5, 9.1 | 8.0, 8.1, 7.6 | 8.5, 9.5, 9.1 | 8.0, 8.1, 7.6 |
| 2 | 3.9, 3.7, 3.9 | 4.0, 4.3, 4.2 | 7.7, 7.3, 7.6 | 7.7, 8.6, 8.3 |
| 32 | 1.41, 1.27, 1.21 | 0.86, 0.82, 0.80 | 20.4, 20.2, 18.9 | 15.9, 14.9, 13.5 |

On 32 cores that is 390,000 to 450,000 events a CPU-second, up from 300,000 to 320,000, and still a miss. Two cores
lost in these runs, and won in eight more on a third of the file (2.4 to 3.1 CPU-seconds against 3.1 to 3.6). The profile is now flat, with parsing at 28%.

We guessed that the 32 are 16 cores with two threads each, and could not confirm it. The virtual machine reports one
thread a core. A loop of no-ops on one core took either about 210 or about 290 µs, which looks like a shared core, but
it made no difference whether we loaded the next core or all of them. On one core, the same program and file gave
500,000 to 780,000 events a CPU-second within half an hour.

**Page faults.** A profile with the kernel in it put 12% of a run on 32 cores in page faults, nearly all in the two hash
tables as they grew. A table reads a fresh page before it writes it, so the kernel maps the zero page, then copies it and
interrupts every core. Clearing a new table first halved the system time. Five alternating runs, with a load average near 38:

| | system seconds | thousand events a CPU-second |
|---|---|---|
| before | 1.6 to 2.4 | 418, 440, 448, 465, 495 |
| tables cleared | 0.9 to 1.3 | 464, 483, 487, 500, 500 |
| also prefetches in place of reads | 0.9 to 1.4 | 477, 478, 493, 499, 540 |

Six later runs of the last gave 427 to 472, so it was still a miss. Prefetching a folder's share of a block, and the
ended keys that are next to leave, changed nothing in those runs, and was dropped.

**Smaller reads, larger shares.** A worker read a whole block at once, which pushed its keys out of its cache. And a block of a fixed size, dealt
to 32 folders, left each a share too small to be worth its handing over. Now:

- A worker reads 64 KiB at a time, and a block is 8 to 32 such pieces, more with more cores.
- The shares get their memory at once, since growing them set off collections at the start.
- The parser fetches the end of a share ahead of its next write. A folder fetches its share, and the next ended key to leave.
- [The scanner](parsing-events.md#plain-strings) is faster on short strings.

These were measured only together. The file is `rove load --out FILE --parcels 490000`, 5,995,675 events, with the rule from `--print-rules --one-rule`.
Three alternating runs under `taskset`, at a load average of about 20 from other work. The output is the same bytes.

| cores | thousand events a CPU-second, third release | now | peak MiB, third release | now |
|---|---|---|---|---|
| 1 | 559, 632, 723 | 568, 587, 756 | 100 | 101 |
| 16 | 666, 615, 639 | 726, 698, 716 | 135 | 121 |
| 32 | 566, 532, 559 | 669, 650, 699 | 183 | 154 |

On 32 cores that is a fifth more, and three other series, at higher loads, gave 12 to 20%. One core gained nothing that we could tell from noise: over the four series it ranged from
293 to 921 before, and from 329 to 1,061 now. The third release also meets the target in this table, which it missed above, so the machine decides as much as the change does.
