# How a monitor's state is encoded

**Problem.** In a cluster nearly every event loads a state, folds once and sends the state on. The budget was 0.7 µs
and about 150 bytes for a parcel of 12 events from 10 sources. The same format must hold 10,000 events from 1,000
sources in any order, and a late event may name any old `seq`, so facts can't be pruned to each source's latest.

## Representing order

All weighed on paper; only the last was built.

| option | why not |
|---|---|
| a vector clock for each event | 10,000 x 1,000 entries is 20 to 40 MB to store or rebuild |
| edges only, with a graph walk for each question | every trigger walks the whole past |
| **a bit set of facts for each step** | chosen: one word at parcel size, about 6 MB of memory at 10,000 facts |

A *fact* is a ready event that a rule can still use. All that matters about any other event is which facts precede it,
so an event that brings no new fact into its source's past is only a counter. Scans cost nothing even when they go back
and forth between depots. The log stores the edges that give each set, or the set where that is shorter.

The price is a quadratic term, n²/64, and a ceiling: a full table of sets may take 32 MiB, which is about 23,000 facts.
Loading used to rebuild every set. They are now [worked out on demand](matching.md#ten-times-the-events), from the same
log.

## A log, not a snapshot

A snapshot changes bytes near its start with every event, so each commit would ship all of it. The state is a log of
records. Folding appends a record and then decodes it with the code that `Load` uses, so a loaded monitor cannot drift
from a resident one. An unready event gets a second record when it becomes ready. That leaves garbage, but `Load` never
has to repeat a cascade or a match. The log is rewritten when half of it is garbage.

## Runs of events that rules do name

Keeping one entry for a run and splitting it when a late event names its middle would put new facts between old ones,
and the sets depend on facts being numbered in order. Two simpler things were built:

- If a later copy can never match where an earlier one doesn't, only the first few of a run are facts.
- Otherwise (`scan -> not x`, `scan || x`) all are facts in memory, and compaction writes the run as one record. Such a
  run still counts toward the ceiling.

Runs of `expect` triggers, and unready events, cost a record each until they are settled, because each has a deadline.

## Large compared values

The contract promises 10,000 events of 64 KiB. If `where` compares all of each, that is 640 MiB, and a state must fit a
frame of 64 MiB. States stopped at 22 MiB, so 10,000 events with a compared text of 64,000 bytes gave only `limit`.

| option | why not |
|---|---|
| a higher ceiling | on paper: under three times as much, where thirty is needed |
| values stored apart from the state, and fetched | on paper: they too need two copies, so a second kind of replicated data. [Built later](large-states.md), for what this leaves |
| **keep only what the rules can tell apart** | chosen |

If `where` only tests a value for equality, or looks at it through [views](matching.md#bounding-work), the state keeps
a SHA-256 of its canonical form, its hash for the index, and each view's result. That file now gets its 5,000 verdicts
from `rove check` in 1.4 s and 74 MB. Abridging starts when a state reaches 128 KiB (1 MiB until the third release), so ordinary states keep their bytes.
It raises a flag that earlier versions refuse to load, because they would take an abridged value for a missing one.

### Values that must be seen whole

This was the third release's answer. [Pieces](large-states.md) have replaced it, and condensed values are now only read.

`x.text < y.text` and `y.id in x.ids` were left. Past 22 MiB of those, the monitor went blind, and every later trigger of
every rule got `limit`. No encoding can close this: a later event may ask about any of 640 MiB of random ids.

| option | why not |
|---|---|
| compress every value past 1 MiB | on paper: random text gains nothing, and each `in` would expand and parse a list again, in states that work today |
| a Bloom filter of a list | on paper: 5,000 ids in 512 bytes leave under a bit each |
| **past 22 MiB, keep 512 bytes an event, and treat what they cannot decide as unknown** | chosen |

A *condensed* value is an abridged one with its text compressed, if that fits, or else a string's start. Three-valued
logic already lets a sure match decide beside unknowns, so only the reason changes, from `rule_error` to `limit`.
Nothing is condensed below 22 MiB, so no key that had its verdicts loses one. A test ran random rules with half the
values condensed, and held every verdict that is not `limit` or `overdue` to the brute force.

`rove check` on 10,000 events of 64 KB with `x.v > t.v`, and 5,000 triggers. One run each, with 900 bytes an event, as first built:

| values | `limit` before | condensed |
|---|---|---|
| random text | 4,641 | none |
| one letter repeated, then a number | 4,641 | none |
| the same 63 KB of random text, then a number | 4,634 | 4,634 |

Parsed values alias the log, and so keep every buffer that it has outgrown. Growing a large log by doubling took the
first case from 384 to 218 MB. The ceiling is 29 MiB, after 32 at first: with garbage, two states must fit a peer's
queue. That also holds 10,000 unready events with clocks of 1,000 sources, which 22 MiB did not.

It still missed the promise where a result hung on the lost part of a value, or where names and edges filled the state.

### What a cluster does with such a state

Until then, such states had been tried in `rove check` only. We sent two of these keys at once to three or four nodes
that shared three cores of a busy machine, and found three faults, none of them in the monitor:

- A state larger than the store's cache went to Pebble and came back for each commit. The second release peaked at 690
  to 890 MB a node. With room of their own for large values, it was 215 to 400.
- A shard's tail could hold three whole states, which is more than a frame. Once a member had to be sent that tail,
  the shard never went on. A tail of over 28 MiB now counts as full.
- Once a member fell behind, whole states were sent to it again and again, nodes were taken for down, and the key could
  stall for over a minute, with 1 GB a node or more. We first tried giving a member 0.1 s more for
  each megabyte sent. With nodes paused for 2 s in turn, a stall of 20 s came in one of three runs, against two of three
  without it, and on one core it came either way. That is no clear gain, so it was dropped. No run got all 10,000 events of both keys in.
  [The cause and the cure](large-states.md#moving-whole-states) were elsewhere.

One such key alone, on three nodes and four cores, took 7.9 s and at most 227 MB a node, and got as many of each verdict as in `rove check`.

## Past the limits

Refusing an event outright would let its successors be judged on a past with a hole. An event with no room becomes a
*blind* step, at most one for each source, and every trigger after it gets `limit`. Only when there is no room for a
source or an unready event is an event forgotten, and then resuming events stop becoming ready, as after lost state.

## Figures

`go test ./internal/monitor -bench .` on a shared AMD EPYC virtual machine with a load average of 12 to 20. Runs
differed by up to two times. The dense rows come from a one-off run. All are from before sets were made on demand.

| case | result |
|---|---|
| load, fold, verdicts, summary and state, mean over a parcel's 12 events, 7 rules, small attributes | 420 to 560 ns, no allocation |
| that parcel's state, with source names of 5 to 9 bytes | 157 bytes, of which 48 are digests |
| 10,000 scans at one depot | 2.7 KB, nearly all digests |
| 10,000 events from 1,000 sources, nearly all facts or triggers | 53 to 168 KB; one of about 100 KB loads in 1.6 to 3.2 ms |
| 10 rounds of 1,000 sources, each event after the whole round before (9 million edges) | 0.9 s, 6.3 MB |
| the same in reverse order | 1.4 s, 18.2 MB at the peak |

The first version allocated a few bytes an event, which the benchmark rounded to 0 allocations: a pointer passed
between two mutually recursive functions escaped. A test now counts allocations for a whole parcel.
