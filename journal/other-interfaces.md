# Timing the other interfaces

**Question.** Did work on the main job slow anything else? Each case ran in turn with `fd5eef8`, on six cores of a busy virtual machine, with both built without cgo.

The cluster had five nodes. It was sent 704,497 events of the `deciding` shape with a new seed and 250 bytes an event, which give 545,484 verdicts. The follower, the listing and `rove check` gave the same set of verdicts,
in both builds. The Node.js client sent 234,000 events of 60,000 keys, with a token between each two, and every lookup of those keys had the expected outcome.

| case | `fd5eef8` | before the fixes below | `daf9a9f` |
|---|---|---|---|
| `rove emit` with one follower of everything, s | 9.3, 9.2 | 9.5, 9.6 | 9.9, 9.5 |
| that follower's CPU, s | 1.7, 1.6 | 2.3, 2.9 | 2.3, 1.7 |
| `rove verdicts`, all of them, s | 1.3, 1.3, 1.4, 1.4 | 1.7, 1.7, 1.8, 1.9 | 2.1, 1.6, 1.4, 1.3 |
| the same with `curl` | 0.49, 0.47 | 0.77, 0.64 | 0.70, 0.63 |
| only the 6,391 violations | 0.10, 0.09 | 0.34, 0.31 | 0.34, 0.30 |
| a lookup, median ms | 2.0, 1.6 | 1.8, 1.6 | 1.8, 1.9 |
| lookups a second, 32 at once | 8,000, 8,800 | 8,000, 9,800 | 7,900, 7,800 |
| Node.js, events a second | 46,700, 46,900 | 45,200, 67,800 | 43,000, 41,200 |
| `rove check` of those events, s | 0.70, 0.72, 0.62 | 0.72, 0.72, 0.69 | |
| `rove check` of BPI 2012, three rules, with the same output | 0.14, 0.13, 0.12 | 0.17, 0.14, 0.13 | |
| `rove replay` of BPI 2012 | 1.7, 1.7, 1.7 | 5.3, 5.3, 5.3 | |
| `rove replay` of 34,724 rows of CSV | 0.27, 0.20, 0.18 | 0.33, 0.29, 0.31 | |

The middle column is from another sitting than the first, but for its last four rows. Replayed events have more fields now, so only their counts were compared.

**Listings.** `rove verdicts` decoded each line and encoded it again. It now passes the node's line on. A verdict's time is formatted by the standard library's quick path for RFC 3339.
The nodes still take about a quarter more CPU, and a verdict now also carries its time and the rules' version.

## Only violations

`fd5eef8` kept a list of them in memory. The [catalog's](../docs/internals/mechanisms.md#the-others) spans outlast a change of home, but are read from the store.
Reading near spans as one took a listing from 0.32 s to 0.28 in one comparison, which later runs did not confirm, so it was dropped.

We took the first guess, a seek in every young table, for the whole cause. A profile showed more time in stepping than in seeking. A span ran from a block's first violation to its last,
so two violations could bring most of 128 batches with them. The open block was always scanned, and after each span the reader went back to the catalog.

The new case was `rove load --out` with `--parcels 110000 --event-bytes 250 --run-length 1 --busy-keys 0`: 879,165 events and 165,378 verdicts, of which 1,631 are violations. It ran on five nodes and
eight crowded cores. CPU is that of all nodes during one `curl`, their idle work included.

- Reading the catalog once for a page, and only the open block's spans, took the CPU from 606 to 695 ms down to 419 to 467, on the same data directories.
- **Chosen, on top of that:** a block names each violated or inconclusive batch while it has at most eight of the outcome. Those are looked up singly, which reads one table and not all.
  A shard whose totals lack the outcome is not searched. The offsets follow the span in its record, so a record without them still reads as before.
- Copies of the violations in the catalog, or in the home's memory, were weighed on paper. Expiry would have to find the copies too.

The three builds then ran in turn, ten listings each, and gave the same violations:

| | `fd5eef8` | before | after |
|---|---|---|---|
| the first listing: s; CPU ms | 0.03; 104 | 0.34; 720 | 0.29; 399 |
| the other nine, s | 0.009 to 0.020 | 0.29 to 0.36 | 0.10 to 0.19 |
| their CPU, ms | 35 to 55 | 589 to 726 | 153 to 222 |

Repeated listings gain more, since the store caches what is looked up. **A gap remains**, and with so few violations it is about nine times, not three. We did not profile it. From the code, each of the 1,024 shards that has
a violation still costs a scan of its catalog. And a shard that is far behind is asked for a large page, of which the feed's window admits four at a time, however little they bring.
Small pages for filtered feeds are the next thing to try, with an eye on the live p99.

## XES

Of 6.3 CPU-seconds for BPI 2012, 3.9 were in [`encoding/xml`](guessing-in-logs.md), which takes a byte at a time and allocates 15 million times.

| option | result |
|---|---|
| decoding on a second goroutine | 4.2 s against 5.3, for 60 lines and more CPU |
| `RawToken` in place of `Token` | 2.7 s against 3.0, for the decoding alone |
| cutting the file at `</trace>`, for several decoders | On paper only. It saves no CPU, and a cut may fall in a comment. |
| `tdewolff/parse` | On paper only. It holds the whole file in memory, and leaves entities to its caller. |
| **`orisano/gosax`, chosen** | See below. It streams, and has no dependencies. |

These are three runs in turn on crowded cores. The last three columns wrote the same bytes. `fd5eef8` wrote fewer fields and used no temporary file.

| | `fd5eef8` | `encoding/xml` | `gosax` | with room made for an event's attributes |
|---|---|---|---|---|
| s | 1.8, 1.8, 1.9 | 5.8, 5.9, 5.9 | 2.5, 2.7, 2.7 | 2.4, 2.5, 2.5 |
| CPU-seconds | 2.1, 2.2, 2.3 | 7.3, 7.4, 7.4 | 3.1, 3.3, 3.2 | 2.9, 3.0, 3.0 |

The price is `replay/xml.go`, about 140 lines more. `gosax` cuts tags, attributes, comments and entities, but does not check that a file is well formed. So we count lines, match end tags, and refuse a `<` in a tag,
bad UTF-8 and zero bytes. There is one way of reading, with no fallback. A test cuts a log at every byte and takes stretches out of it, and the result must be that of `encoding/xml`, refusals included. A fuzz test of 530,000 inputs found
no good file that the two read differently. It leaves out two cases that we saw in the library's code: it can end a DOCTYPE too early, and so a comment that begins `<!--->`. Text between tags, which means nothing in XES, is checked only for zero bytes.
`gosax` also takes an empty read for the end of the file, so `lineEnds` no longer returns one.

## `Emit` on a busy core

On busy one-core machines 0.2 to 0.35% of calls [took over 1 ms](equal-machines.md). We put a client on one core with three nodes and a busy loop, and timed 5 µs of arithmetic beside each call. There were three runs of about 8,000 calls.

| the client's processors | calls over 1 ms | the arithmetic's |
|---|---|---|
| 1 | 0, 0, 1 | 1, 2, 1 |
| 4 | 21, 28, 33 | 5, 4, 3 |

In every slow call the kernel had taken the core from the thread. So we saw no wait for a lock or for the collector. With idle processors, a lone `Emit` wakes a thread for the sender, and we take that
wake-up to be where the kernel switches. A kernel timer could wake the sender just after `Emit` has returned, but the caller would probably lose its core all the same. It was not built.

## A thousand rules, beside `bb9736ec`

`bench/interfaces` makes 1,000 rules over 100 uneven entities and a million events, and compares the cluster's 555,550 verdicts with those of `rove check`. These are single runs of five nodes on four crowded cores, soon after lanes had landed.
Wall times swung by a factor of five with the neighbours, so the table has the nodes' CPU.

| CPU seconds | `bb9736ec` | then |
|---|---|---|
| `rove emit` | 42.8 | 27.5 |
| listing all verdicts; the violations | 3.2; 0.5 | 2.5; 0.3 |
| the newest 100; those of a rare rule | 0.9; 0.4 | 0.9; 1.0 |
| 32,000 lookups, 32 at once | 32.4 | 26.8 |

The worst gap is a lookup, which costs as much as 30 events. It commits an empty entry to prove that its home still leads, so we expected syncs to be most of that.
A profile gave them 13%, frames 21% and HTTP 26%, and most of the rest was waking up. A round of confirmations with no sync would send the same frames, so we left the log's rules alone.

`bench/interfaces` is no longer in the tree. Commit `528fe4b7` has it.
