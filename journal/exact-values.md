# Values that are never rounded or merged

**Problem.** Outside checks found sure verdicts that were wrong. An integer past 64 bits was rounded, so `n - 1 == n`.
Two strings with different halves of surrogate pairs were equal. Nodes with different time-zone files disagreed on the
hour. `assert` also needed exact decimals.

## Numbers

- *An error on overflow, and decimals in `assert` alone.* Weighed on paper: `p.amount >= c.duty + c.fee` would still be
  violated for 0.3, 0.1 and 0.2, and there would be two kinds of arithmetic.
- *Fractions everywhere.* Weighed on paper: each comparison would allocate, and stored fingerprints hash the bits of doubles.
- **Chosen: a double stands for its shortest decimal spelling.** Comparisons, hashes, indexes and stored fingerprints
  stay as they were. Any other number is a fraction, which only CEL's interpreter handles and no index rules out.
  Arithmetic on up to 15 digits is done exactly in scaled doubles, and the rest in `big.Rat`. `assert` adds only its
  limit of 38 digits. That limit applies to elements and results and not to partial sums, which depend on the order.

`type(12.0)` must be `double`, but 12 and 12.0 are one value, and `type(attrs.n) == int` was the way to test for a whole
number. So a whole number's type equals both.

The test of indexes caught one mistake: the shortcut went on with an overflowed sum after it had given up on it.

## Time zones

`time/tzdata` is only a fallback, and Go offers no way to prefer it. The binary now embeds Go's archive in its place,
and `go generate` renews it. Reading the code showed two more ways for a node to matter: the zone `Local`, and
`time.Parse`, which gives a time the machine's zone if the offset fits. Timestamps are now always in UTC.

## Digests

A conflict passed for a repeat once in 2³², and always if it differed only past a double's digits. Digests now hash such
digits, and new states keep 48 bits, for one miss in 3 × 10¹⁴ conflicts. That is 24 bytes more for a parcel of 157, and
64 bits would be 48 more. An old state compares a repeat with the rounded digest too, or a resend across the upgrade
could be a false conflict.

## The shortcut stays

It evaluates plain comparisons without CEL's interpreter, and the indexes solve its comparisons. These are from a busy
machine, with it turned off in the compiler. The last three are single runs.

| | with | without |
|---|---|---|
| `p.amount >= c.duty`, with parsing (`BenchmarkShortcut`) | 146 ns | 597 ns, 3 allocations |
| `BenchmarkHop`, median of nine | 919 ns | 1,054 ns |
| a join with the trigger, 10,000 events | 0.15 s | 1.8 s |
| `x.id + y.id == t.id` | 0.2 s | 5.3 s |
| all pairs of `startsWith` | 2.1 s | 6.9 s |

## The second JSON reader is gone

`encoding/json` merges halves of surrogate pairs, and `Unmarshal` refuses values as deep as an event may hold. Its
`Decoder.Token` took 6 ms for a list of 10,000 items. The rules now take tokens from the events' own scanner, which took 0.2 ms.
