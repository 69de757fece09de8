# Reading an event in one pass

**Problem.** Every event is parsed once (HTTP, `rove check`) or validated once (the client library's binary frames),
out of a budget of 7 to 14 µs of CPU. Telling a repeat from a conflict also needs a digest of `type`, `after` and
`attrs` by value: `{"n":12,"s":"x"}` and `{"s":"x","n":12.0}` are the same event, and 2^53 and 2^53+1 are not.

**Options.** Two events of about 590 bytes: one with 21 short values, one that is mostly a single string. One run of
Go's benchmark on a quiet AMD EPYC virtual machine; ns an event, and allocations.

| option | many values | one long string | gives the digest |
|---|---|---|---|
| `encoding/json`, attributes kept raw | 8,575 (18) | 8,454 (16) | no |
| goccy/go-json, attributes kept raw | 1,480 (10) | 1,275 (9) | no |
| goccy/go-json, attributes as a map | 4,124 (75) | 1,714 (15) | after a further walk, and not for 64-bit integers |
| **our scanner, `Parse`** | **590 (0)** | **429 (0)** | yes |
| our scanner, `Seal` | 368 (0) | 165 (0) | yes |

Hashing the raw bytes of `attrs` was weighed on paper and dropped: a sender that serialises a map again for a retry
would make a false conflict, and a conflict marks the monitor for good.

**Chosen: a hand-written scanner** that checks the syntax and hashes values as it goes. Strings are read eight bytes
at a time, and the word that is tested for a quote is the word that is hashed. An object's hash is the sum of its
members', so nothing is sorted. Whole numbers are exact to 64 bits however they are spelled; the rest count as
float64, so `0.1` and `0.10000000000000001` are one value. The digest keeps 32 bits, so about one conflict in four
billion passes for a repeat.

**Tuning.** The machine was busy by then and medians moved by half, so these are minimums of 25 alternating runs, on
the event with many values.

| step | `Parse` | `Seal` |
|---|---|---|
| first version | 494 | 376 |
| a field's name matched in one word | 450 | 364 |
| also, the string loop written over a shrinking slice to shed its bounds check | 485 | 396 |
| **instead, one explicit check and an unchecked load** | **413** | **332** |

We expected the slice form to equal the unchecked load. It was slower than doing nothing.

A later try read short names inside `attrs` without a call. It was no faster (468 ns against 443, minimums of 30), and
was dropped.

## Plain strings

Most of an event is short ASCII strings with no escapes. The function that read them could also call out, for escapes and UTF-8, and so
paid for a stack frame each time. They now have one that calls nothing, and gives up at the first other byte. The general one then starts again.
Minimums of 20 alternating runs on a busy machine, in ns:

| event | `Parse`, third release | now | `Seal`, third release | now |
|---|---|---|---|---|
| many values | 356 | 326 | 284 | 263 |
| one long string | 202 | 202 | 140 | 142 |
| one long string in Greek | 529 | 608 | 468 | 546 |

The price is in the last row: text that is not ASCII is now hashed in a pass of its own. Digests are stored, so the new scanner was fuzzed against
the third release's. In 1.9 million runs the events, digests and error messages were all equal.

## Depth, and the price

The scanner recurses, and first refused more than 1,000 levels. An event of 64 KiB can have 32,700, so the
limit is now 32,768. `encoding/json` stops at 10,000, so rules got a small reader of their own for lists and objects,
and a key's trace leaves out attributes that deep.

The price of it all is a JSON reader of our own. Three fuzz targets hold it to `encoding/json` and `math/big`; their first
1.6 million runs found nothing. It is stricter than the standard library where that would lose information: bytes
that are not UTF-8, and half a surrogate pair in a name, are refused, since U+FFFD could merge two keys into one.
