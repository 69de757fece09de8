# Finding matches

**Problem.** Patterns have chains, `not`, `||`, distinct events and a `where` over any of their terms. Plain
backtracking costs n^k for each trigger, and the worst case is the common one: a `forbid` or `never` with no match.

## Options

- *An automaton with partial matches*, as in event-processing engines. Weighed on paper: it assumes a total order, and
  with `where` the partial matches multiply in the state.
- *A cache of results in memory.* Weighed on paper: every hop would lose it.
- **Chosen: backtracking on bit sets, pruned by marks stored with each fact.** When a fact becomes ready, the monitor
  works out whether a match of its chain, and of the whole pattern, can end there. That depends only on earlier facts,
  so it is done once and costs at most a byte a term. Triggers start only from marked facts. Marks only prune, so a
  search for one can be given up safely.

Each failure names the choices to blame. The search jumps back past the others, drops candidates that fail by
themselves, and skips those with the same attributes as one that failed by attributes alone. Three-valued logic is two
passes, and the second runs only if the first met an unknown.

## What the measurements changed

Time for each event, 10,000 events from 1,000 sources, mostly with no match. Shared machine; runs differ by up to two
times.

| rule | first version | now | change |
|---|---|---|---|
| `a -> b` | 0.6 µs | 0.6 to 1.3 µs | |
| two events with the same `id` | 5.3 µs | 2.4 to 5.2 µs | had a hash index from the start |
| `a -> b` where `x.id > y.id` | 42 µs | 2.3 µs | the least and greatest value of each 64 facts |
| `expect` with an equality, never answered | 13.6 µs | 0.7 µs | the same indexes, on open triggers |
| three `a` with different users, of two users | 196 µs | 103 to 205 µs | none: still linear for each event |

Of 438 random rules of up to five terms, on up to 10,000 events, ten took more than a second and none gave `limit`
(four of the ten were stopped after 3 s). Most had arithmetic across terms. One had no `where`: it tried "newest" events
that were older than every candidate of another term. Ruling those out took it from over 3 s to 66 ms.

**A miss.** Ten times the events and sources costs 13 to 34 times the time for plain chains, `||` and `expect`, and 60
to 80 times with `not` on wide histories, not 10. The absolute cost stays under about 10 µs an event. The profile is
flat, with unions of sets on top at 15%. Storing sets without their leading full words might help, and was not tried.

## Bounding work

`x.n + y.n + z.n == t.n` is cubic for any search of this kind. The first bound was 100 million units of work for a
fold, which by calculation refuses a sum over all pairs of 10,000 events, and that is within the promised sizes. So a
key's first 10,000 events get a billion units, a few seconds, and later ones about 10 ms a rule. Logic, comparisons and
arithmetic on plain values bypass CEL's interpreter, and a test holds the two equal. The all-pairs test takes 1.6 s.
Such a rule stalled its node for that long, until [slow folds moved to the background](review-against-the-manuals.md).

## Numbers

CEL refuses `1 + 0.5` and makes `7 / 2` 3. The compiler replaces the arithmetic operators in the parsed tree, and gives
each number one form, so `12.0` is the integer 12. CEL's type checker is skipped, since it would refuse mixed
operands; the compiler checks names and functions itself. The same pass turns each attribute path into a variable,
which is how the monitor knows exactly which values to keep.

## Two readings of the specification

- An unknown match of `never` marks the monitor only if the match "hangs on" it. Marking at once would make the verdicts
  depend on whether a sure match arrived first. The mark waits 2 s for one, and in a file until the end.
- A message for a missing match looks only at the trigger's past. It could say more when a concurrent event happens to
  have arrived, but would then depend on arrival order.

## Checks

30,000 seeds of random rules and histories, each in four orders with repeats, reloads and compactions, gave the
brute-force evaluator's verdicts; 8,000 were run again after the last change to the search. They found no
disagreement. Repeat with `go test ./internal/monitor -run BruteForce -seeds 30000`.
