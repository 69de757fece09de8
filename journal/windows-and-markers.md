# `window`, `since` and `distinct`

**Problem.** A mean over five minutes had to be written as a total that reads its trigger. It took 66 s for 4,000 readings. A total since a marker, and a count of different values, could not be written.

## How a trigger's sight is applied

| option | why not |
|---|---|
| Compile a window into `where` | On paper. Each trigger would evaluate CEL for every old event, unless a range index happened to apply, and a cut could not tell what is too old. |
| **A set of hidden facts for each trigger** | Chosen. Times are worked out once for each fact, and each block of 64 has the latest time so far. Markers use the tables that `not` has. |

Three decisions on meaning:

- A `not` event outside the window blocks nothing, since the rule does not see it. That depends on the trigger, so such terms are barriers, and marks ignore them. `since` needs no such thing: a marker that hides the `not` event hides the event before it too.
- An event with no time is unknown to every later trigger, as three-valued logic says. Treating it as old would pass a rule on missing data.
- Under `since` nothing decides for an unsure trigger. More past may hold a later marker, so totals can fall as well as rise.

## Totals

The first design cached a subtotal for each full block of facts. It failed twice: interleaved flows never see a whole block, and merging the sets of `distinct` costs as much as building them.
A test of 30,000 events, with about 900 different values since each marker, took 11 s.

Now a total starts from that of an earlier trigger whose facts this one has too. A window's oldest block is added apart, so the rest only grows until the window has left that block, and is then built again.
Eight such starts are kept, for as many flows. The same test took 1.9 s, but its rule had by then changed to a count and five different values, so the gain of this change alone is not measured.

The values of `distinct` are a trie that never changes, so the running total of each step shares all but one path with the one before.

With cuts, 100,000 readings under the five-minute mean take 1.7 s in `rove check`, and give the right 6,000 violations.
