# Many rules over many entities in `rove check`

A thousand rules were said to make each event ten times dearer. We could not reproduce that much. These are CPU seconds for a million events of 20,000 interleaved keys, on two busy cores, in two runs each.

| rules | verdicts an event | before | after |
|---|---|---|---|
| 10, of one entity | 0.7 | 2.2, 1.9 | 2.1, 2.5 |
| 1,000, of 100 entities | 0.7 | 3.9, 4.3 | 3.7, 4.7 |
| 1,000, of 20 entities, with half the events of types that no rule names | 1.9 | 8.2, 9.4 | 7.3, 6.3 |

The one cliff that we found was the search for lookalike types. It remembered a type's name with only its last entity, so interleaved entities compared every such event with all their types again.
It now remembers pairs, once for the whole run. That is the "after" column, and only the last row's change is more than noise.

The rest of the second row is spread evenly over the profile, in loads from the compiled rules, which no longer fit the processor's cache. Sorting a block's events by entity might win part of that back, and was not tried.
The third row costs about as much for each verdict as the first.
