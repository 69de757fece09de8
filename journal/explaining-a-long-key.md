# Explaining a long key

This supersedes the paragraph on bit sets in [explaining-a-verdict.md](explaining-a-verdict.md).

**Problem.** The graph had a bit for each pair of events, so it took only the first 20,000. Reading the code showed three more faults on an endless key:

- A node with over 16 MiB gave its oldest events.
- Any absent event in a trigger's past made the cause `undetermined`, and a late trigger always has some.
- A trigger whose verdict had expired, or was not listed, was called `pending`.

| option | finding |
|---|---|
| The latest 20,000 events | On paper. It loses the hold from last year that explains today's violation, and every total. |
| Only the events of the rule's types | On paper. On an account those are nearly all. |
| Vector clocks | On paper. Such a key has ever new sources. |
| **All events, with pasts worked out on demand** | Chosen. Each question has one fixed end, so one pass answers a whole scan. Up to 64 MiB of pasts are remembered. |

Only the listing is bounded. Its edges pass through the hidden events, so it shows the true order. A finding now costs a pass over the key, so the budget goes to the newest violations first.
A resuming source follows only the generations that no other has resumed, which removes a quadratic number of edges.

With part of the past absent, a cause is given only if the events at hand prove it: one came between, was out of sight or late, or failed a `where` that no `not` could have preempted.

**Left.** A cluster still reads 16 MiB from each node, so it gives no totals past that, and no cause for an older verdict. After a cut, a new source's trigger that the monitor has not yet taken is not listed as `pending`.

**An attempt at the 16 MiB (J22).** With no bound, the explanation got all 281 events of `TestATraceThatIsCutShortHasTheNewestEvents`. But one node then allocated 386 MiB in 0.9 s for an answer of 48 MiB, and 601 MiB in 1.4 s for one of 64 MiB. With the bound it was at most 203 MiB and 0.4 s.
A frame holds 64 MiB, a trace has 4 s, and the asking node holds every node's answer. So it was undone. Pages would lift the first limit only, and were not built.
