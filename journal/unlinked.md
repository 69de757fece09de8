# A match that only lacks links

**Problem.** A queue that loses the context makes `require` say `violated`, which pages someone for a fault of instrumentation.

## What "but for missing links" means

- *The search of `forbid`, beside the trigger.* It finds a missing link to the trigger, but not one inside `cleared -> paid`.
- *No step follows a later one.* Too wide: the links of two chains can form a cycle together, and an added link can pull an x between two steps.
- **Chosen: add the links that the pattern asks for, and test the match in that order.** It must have no cycle. The oracle
  does just that to its sets. Further links could only spoil a match, so these are the only ones to try.

A match that is unknown counts, since with its link the verdict would not have been `violated` either. No later event
can spoil such a match, so the verdict comes at once and not when the wait ends. That also keeps the search in `Fold`,
which is supervised and can move to the background. `Expire` only words the violation.

Under random faults, the simulator found a violation where the whole history had only a missing link (seed 46). A monitor that
has lost events can't rule one out, and now gives `missing_event`.

## Cost

The search is plain backtracking, with the index of values. At first it tried every pair of a chain's events for each
trigger. Only concurrent events can lack a link, so each arrow now keeps the few facts that are concurrent with one at
its other end. Any other must pass the marks of the ordinary search. Measured as in order-any.md, in µs an event:

| Events a key | 8 | 1,000 | 10,000 | 20,000 |
|---|---|---|---|---|
| Plain `require` by id, all unlinked | 1.9 | 2.1 | 2.5 | 3.2 |
| The same with `unlinked` | 6.4 | 8.2 | 8.1 | 5.4 |
| Four steps that never match, before | 4.7 | over 200 | over 200 | over 200 |
| The same with loose ends | 4.9 | 7.7 | 8.7 | 13.8 |

The three slow runs were stopped after 8 s of wall time. Once an arrow has a concurrent pair, the later steps of its
chain are no longer pruned.
