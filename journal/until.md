# Waiting for a total

**Problem.** "All boxes ship within two days" could not be written: `expect` takes one term, and `assert` looks only back.

## The verdict must not depend on arrival

`until` is satisfied when it first becomes true. That is the same in every order only if it stays true.

- The check reuses the drift that decides which assertions stand for an unsure trigger. For `until` alone it also knows
  sums and differences of totals, and constant factors. Assertions keep their meaning.
- An unknown element makes a total of `assert` unknown. Here that would undo a truth, so such an event does not count,
  as under `expect`. In `min` and `max`, a string and a number can't be compared, and whichever came first would win. So
  strings and booleans don't count there.
- `sum("paid", attrs.cents) >= o.cents` is the most natural use, and a refund can make it false. Leaving negative elements
  out silently would call 100 - 60 fully paid. It is refused, and the hint gives `attrs.n > 0 ? attrs.n : 0`, which says so openly.

## State

- *Store each instance's subtotals.* Weighed on paper: a record for each event and open instance, and an encoding for sets and fractions.
- **Chosen: store only the facts.** A tally is worked out when an event first needs it, and kept until the next load.

A late event can be folded before a timely one, while the timeout is held back. A tally that is worked out again must
still leave it out, though it may count for an instance with a later deadline. So the state has the arrival of each
fact that missed an open deadline. The first plan kept that among the fact's values, but `Rewind` could not have moved it there.

Measured as in order-any.md, in µs an event:

| Events a key | 8 | 1,000 | 10,000 | 20,000 |
|---|---|---|---|---|
| `distinct`, three parts each | 8.6 | 8.0 | 8.6 | 8.8 |
| `count` by id, a tenth incomplete | 7.6 | 7.4 | 7.5 | 8.8 |
| Never complete, before periods | 8.4 | 14.7 | 56.5 | 120.1 |
| The same with periods | 7.4 | 12.6 | 14.0 | 15.4 |

An event still costs a step for each open instance that it could count for. Only a plain comparison in a count's guard
uses the index. `attrs.n == t.n + 1` did not: with all instances open, eight times the events took 76 times the work.
