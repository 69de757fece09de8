# `until` instances that stay open

This supersedes the last paragraph of [until.md](until.md).

**Problem.** Each event was tried against every open instance. The table has the monitor's own count of work, in millions, for 4,000 events of which half are triggers.

| `until` | before | now | by |
|---|---|---|---|
| `count("a") > 99999` | 109 | 0.59 | the ceiling |
| `count("a") > 0 && count("b") > 0`, with no b | 201 | 0.62 | the ceiling |
| `distinct("a", attrs.box) > 7`, with seven boxes | 117 | 0.65 | the ceiling |
| `count("a", attrs.n == t.n + 1) > 1` | 425 | 0.83 | the index |
| `count("a") >= t.need`, where each needs 500 | 42 | 44 | still quadratic |
| `max("a", attrs.n - t.n) > 99999` | | 409 | still quadratic |

**The ceiling.** More events never make the rule false. So one tally of all events since the oldest open trigger, with some headroom, bounds every instance. Those that are false under it are skipped until the tally passes it. That needs no analysis of the expression.
The first draft doubled each total. That did nothing for the missing box (125 million), since twice seven is enough. Headroom is now twice the latest growth, and is worked out again once needless tries have paid for that.

**The index** could always solve sums. But arithmetic in a total is wrapped in a check of its digits, which hid the comparison. Under `until` unknown counts as false, so the index may look through that check. `assert` must tell them apart, and is unchanged.

The work now depends on when the monitor was loaded, so it no longer counts toward the limit of a search. The room for open triggers bounds it.

**Not built.** For instances that each need many events, we weighed a tree over the facts, with subtotals and the range of thresholds in each node. It ignores order, so with k flows it overshoots k times and prunes little, and merging the values of `distinct` is itself linear.
Waking each instance after the least number of events that it needs still leaves it adding up all those events.
