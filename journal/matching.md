# Finding matches

**Problem.** Patterns have chains, `not`, `||`, distinct events and a `where` over any of their terms. Plain
backtracking costs n^k for each trigger, and the worst case is the common one: a `forbid` or `never` with no match.

## Options

- *An automaton with partial matches*, as in event-processing engines. Weighed on paper: it assumes a total order, and
  with `where` the partial matches multiply in the state.
- *A cache of results in memory.* Weighed on paper: every hop would lose it.
- **Chosen: backtracking over sets of facts, pruned by marks stored with each fact.** When a fact becomes ready, the monitor
  works out whether a match of its chain, and of the whole pattern, can end there. That depends only on earlier facts,
  so it is done once and costs at most a byte a term. Triggers start only from marked facts. Marks only prune, so a
  search for one can be given up safely.

Each failure names the choices to blame. The search jumps back past the others, drops candidates that fail by
themselves, and skips those with the same attributes as one that failed by attributes alone. Three-valued logic is two
passes, and the second runs only if the first met an unknown.

## What the first measurements changed

Time for each event, 10,000 events from 1,000 sources, mostly with no match. Shared machine; runs differ by up to two
times.

| rule | first version | second | change |
|---|---|---|---|
| `a -> b` | 0.6 µs | 0.6 to 1.3 µs | |
| two events with the same `id` | 5.3 µs | 2.4 to 5.2 µs | had a hash index from the start |
| `a -> b` where `x.id > y.id` | 42 µs | 2.3 µs | the least and greatest value of each 64 facts |
| `expect` with an equality, never answered | 13.6 µs | 0.7 µs | the same indexes, on open triggers |
| three `a` with different users, of two users | 196 µs | 103 to 205 µs | none: still linear for each event |

Of 438 random rules of up to five terms, on up to 10,000 events, ten took more than a second and none gave `limit`
(four of the ten were stopped after 3 s). Most had arithmetic across terms. One had no `where`: it tried "newest" events
that were older than every candidate of another term. Ruling those out took it from over 3 s to 66 ms.

## Ten times the events

That version kept a bit set of all facts for each step, and every event made about ten passes over such sets. Ten times
the events and sources of one key cost 13 to 34 times the time for plain rules, and 60 to 80 with `not`. We had thought
of dropping the sets' leading full words. On paper that helps a line and nothing else: in a random graph whose edges
reach back a tenth of the history, almost no word is full.

So a step now stores only its edges, and a question takes the cheapest of these that answers it:

- **A few numbers for each step**, which follow from those of its parents: a term's oldest and newest fact in its past.
  With the marks, the newest is a sure first candidate, so a plain chain never looks at a set.
- **Indexes before order.** A cursor goes through 64 facts at a time and applies its joins first. It asks about order
  only for a block that still has candidates.
- **Sets on demand**, for one band of 512 facts and only for the steps between the question and that band. `not` has
  sets of its own (what lies before some x), in place of a union over every x for each question.
- `expect` without `where` walks back over steps that it has never visited, so each is visited once.
- If a term's attributes have at most eight combinations and each has failed by itself, the level is over.

Most of the effort went into `not` on random graphs. Time for each event at 10,000 events and the ratio to 1,000, for
`a -> not b -> t -> not a`, one run each on a machine where runs differed by two times:

| how sets are worked out | a line | a random graph |
|---|---|---|
| all of them, always (before) | 1.2 µs, 25 | 3.3 µs, 38 |
| 64 facts at a time, for every step up to the question | 6.3 µs, 73 | 10.2 µs, 54 |
| the same with 512 at a time | 4.1 µs, 26 | 7.0 µs, 47 |
| also a walk backward with a priority queue, until it has cost as much as the sets | 4.6 µs, 57 | 2.2 µs, 25 |
| also equal rows shared | 3.1 µs, 25 | 7.2 µs, 47 |
| **no walk; shared rows, only for the steps that a question reaches** | 2.6 µs, 21 | 3.2 µs, 31 |

We expected few questions about old facts. There are few, but one is enough to fill its band for every step since, so
the first lazy versions did all the old work at a higher price. The walk failed on the line: a source's previous event
lies 1,000 steps back, and stays in the queue until the walk gets there. Only the last version was committed.

**Result.** The benchmark then ran 19 rules on 8 shapes: a line,
unlinked sources, fans, random edges of three reaches, and reversed and shuffled arrival. Old and new ran alternately
three times. A case's ratio is the median of its three; the table gives the median and the worst case of each group.

| rules | arrival | ratio before | ratio now | µs an event, before and now |
|---|---|---|---|---|
| 14 without `not` | in order | 16, worst 41 | 10, worst 19 | 1.2, 0.9 |
| | reversed or shuffled | 19, worst 24 | 14, worst 19 | 2.7, 2.2 |
| 3 with `not` | in order | 25, worst 112 | 16, worst 28 | 1.6, 1.6 |
| | reversed or shuffled | 22, worst 28 | 19, worst 26 | 3.0, 3.7 |
| three different users, of two | in order | 99 | 10 | 81, 1.7 |
| `x.id * 2 == t.id` | in order | 72 | 11 | 18, 1.0 |

The worst single run now is 34. **`not` and `||` on random graphs still miss**, as they ask whether one event precedes
another, for which we know no linear method. The `not` rules' ratio fell partly because small keys got slower: their
median time at 10,000 events did not improve. For late arrival, profiles show mostly map lookups and no pass that grows.

**The price.** A parcel's hop first became a sixth slower. Histories of at most 64 facts now keep one word in each step,
and it takes 466 ns against 472 (medians of 25). Loading a large state and folding ten events takes 1 ms in place of
2.5 on a random graph, but 4 to 8 ms in place of 2 where every event carries a full clock of 1,000 sources. With 20
random edges an event, folding is up to 1.7 times slower.

Finding an event's implied edges takes its whole past. So past 256 facts, up to four edges are stored as they come. A
budget of eight edges a step on average was tried first, and full clocks used all of it: 193 KB of state for 72.

## One dimension at a time

That benchmark grew events and sources together, so each source always had ten events. Growing them apart, and adding a
shape of two lines that never meet, showed a term that it had hidden: `when: t; forbid: a || b` took **334 times** as
long for ten times the events. A mark looks at all older facts, not at a trigger's past. So where two parts of a history
are unlinked, every mark promises a match, and every trigger tries every candidate.

| change | result |
|---|---|
| **Precedents**: a search skips what one for a trigger in its past has ruled out | on 100 unlinked sources, 95 times became 30 |
| **Strands**: a link to a step is dropped if another link goes to a later step of the same chain | `not` on a line: 1.5 µs an event and 18 times became 0.7 and 11. A totally ordered past skips `\|\|` |
| strands worked out while decoding | dropped: a parcel's hop took 7% longer. Only histories of over 64 facts have them now |
| a walk of at most 128 edges to prove the first candidate unblocked | dropped: no change beyond noise. We had guessed that searches with a match fill the sets |
| one pass over instances, violated rules and attributes for all rules, in place of one for each | found by reading; not visible at 100 rules |

Our first test of precedents, against the brute force, missed two of three faults that we planted at the edges of what
a precedent rules out. A second compares a resident monitor with one that is loaded for each event, on many more cases.

`go test ./internal/monitor ./internal/check -run xxx -bench Scaling -benchtime 3x`: 19 rules on 9 shapes, old and new
alternately three times, on one core of a machine with a load average of 35. Each cell is the median case and the worst.

| ten times the | no `not`, in order | no `not`, late | `not`, in order | `not`, late |
|---|---|---|---|---|
| events, from 100 sources: before | 9.7, 334 | 11.4, 15 | 12.0, 31 | 13.2, 14 |
| now | 9.9, 18 | 11.0, 15 | 10.9, 28 | 12.0, 14 |
| events and sources: before | 9.8, 304 | 13.0, 16 | 14.6, 26 | 15.7, 23 |
| now | 10.0, 19 | 13.8, 17 | 12.6, 26 | 14.2, 23 |
| sources, for 10,000 events: now | 1.0, 1.3 | 1.2, 1.4 | 1.1, 2.0 | 1.2, 1.9 |
| rules, 10 to 100: before | 9.6, 16 | 8.1, 13 | 12.2, 24 | 11.7, 14 |
| now | 9.1, 16 | 7.9, 13 | 11.9, 19 | 8.9, 15 |

Ten times the keys take 9.6 to 11.0 times as long in `rove check`, from 1,000 keys and from 10,000.

**The worst cases still missed**, and they were `not` and `||` on random graphs, at up to 5 µs an event. On paper, no
method can be linear there: "is there an a with no x between it and the trigger", asked for each trigger, is the search
for two disjoint sets among many, for which nothing much better than all pairs is known. Late arrival's profile has no pass
that grows. Its time goes to the first touch of names, map entries and records, so we take its ratio for the cache's.

## Walking from both ends

**Problem.** One question about an old fact filled a row for every step since. That was the quadratic term of `not` and `||`.

The walk that failed [above](#ten-times-the-events) went only backward, so it had to pass every step in between. This one goes forward from
the old step and backward from the new ones by turns, until the fronts meet or pass each other, and it leaves nothing behind. Each step also has a
word that says which of the latest 64 *landmarks* precede it, for dense graphs in which the fronts are slow to meet. The bound on paper still holds, so the
tables stay: a cursor takes at most four walks, and once a history's walks have cost as much as tables would have, it goes back to those.

The same change shrank what left the cache. Terms with the same text share one selection and its indexes, an edge finds its step in a
list for its source, and unready events are found through a table of 32-bit indexes in place of a map. The parts were not measured apart.

`-bench Scaling -benchtime 5x` by the process's CPU time, 171 cases for each row, old and new alternately three times, at a load average of 40 to 80 on 32 cores.
A case's figure is the median of its three, and each cell gives the median case and the worst.

| ten times the | third release | now | the worst case now |
|---|---|---|---|
| events | 10.3, 24.8 | 10.0, 15.2 | `a \|\| b`, edges that reach back 8 events |
| events and sources | 10.2, 22.1 | 10.0, 14.8 | `a \|\| b`, a line |
| sources | 1.0, 2.0 | 1.0, 1.3 | |
| rules | 8.5, 14.5 | 7.3, 10.7 | |
| keys (two cases, by the clock, `3x`) | 10.6, 11.0 | 10.4, 10.8 | |

The worst case of before, `not` between terms with edges to anywhere, went from 24.8 times and 2.2 µs an event to 13.6 and 1.0.
**The worst cases still miss 10.** In profiles of four of them no function has over 14%, and filling tables is about a sixth of the two with `||`.
A plain `expect` on unlinked sources also reaches 13.5, so we stopped there.

## Bounding work

`x.n * y.n * z.n == t.n` is cubic for any search of this kind. A key's first 10,000 events once had a billion units of
work for each fold, a few seconds, and then got `limit`. The contract allows no `limit` there, so those searches now
have no bound, and later events get about 10 ms a rule. A bound of an hour's work was weighed on paper: it would still
break the promise, and nobody would wait for it. The price is that such a rule can hold one of a node's eight
[background folds](review-against-the-manuals.md) for hours, so [short folds had to be able to pass it](sharing-the-background.md).

Three things make that rarer:

- Logic, comparisons and arithmetic on plain values bypass CEL's interpreter, and a test holds the two equal.
- A part of `where` that reads one attribute, such as `size(x.items)`, is a *view*: worked out once for an event, and
  indexed like an attribute.
- A sum is solved for its last term. Doubles round, so the answer is an interval. The index hashes intervals of 1/128,
  and the comparison itself still decides. A sum of three over 4,000 events with no match takes 1.2 s.

## Numbers

CEL refuses `1 + 0.5` and makes `7 / 2` 3. The compiler replaces the arithmetic operators in the parsed tree, and gives
each number one form, so `12.0` is the integer 12. CEL's type checker is skipped, since it would refuse mixed
operands; the compiler checks names and functions itself. The same pass turns each attribute path into a variable,
which is how the monitor knows exactly which values to keep.

## CEL, read against its source

Three faults, each of which follows from something that the library leaves to its caller:

- A loop over a map literal followed Go's map order: one guard was true in 69 of 100 evaluations. Literals are now sorted like attributes.
- Named time zones came from each machine's files. The binary now carries a copy, for machines that have none.
- Without the type checker, CEL's cost ignores the sizes of operands. `attrs.a.all(x, !(x in attrs.b))` on a 60 KB event
  ran for 1.1 s within CEL's cost limit, and could not be moved off the node's thread. Counting sizes would have turned
  results into unknown, so the supervisor is instead asked each time that CEL reads an attribute.

## Loops in CEL

**Problem.** That cost limit, a million units, made `rule_error` of a right rule on a small event: two nested loops over 500 to 700 numbers passed it.
The contract allows no such verdict. The limit was there because an evaluation could not be stopped.

- *A higher limit.* Weighed on paper: an event of 64 KiB has 32,000 items, so no limit both serves two nested loops and protects the node's thread.
- *CEL's own interruption*, through a context. Weighed on paper: it needs a clock or another goroutine to cancel it, and a monitor has neither.
- **Chosen: each turn of a loop reads a hidden variable.** The compiler adds it to the loop's condition. Reading it counts the turn as work and asks the
  supervisor, so a long loop moves to the background like a long search.

| `attrs.l.all(x, attrs.l.all(y, x + y > 0))` in `rove check`, one run each | 500 items | 3,000 | 10,000 |
|---|---|---|---|
| third release | `rule_error` | `rule_error` | `rule_error` |
| now, with the right verdict | 0.1 s | 2.0 s | 20 s |

On three nodes of a busy machine, an event with 7,000 items was acknowledged after 12 s and three answers of 503. Other keys' events at the same node took
2.4 ms at the median meanwhile, 14 ms at the 99th percentile and 282 ms at worst.

A stopped loop ends with a result that looks good: `all` is true. So whoever stops one must throw away all that followed from it.

| who evaluates | what stops it | what is thrown away |
|---|---|---|
| a host | a late turn; in the background, a shutdown or a cheaper fold | the monitor. A view's result can outlive it in a piece, and is not kept |
| `rove check`, and `rove explain` on a file | a signal | the monitor |
| an explanation | its budget | the finding's causes, which become `undetermined` |

The intake and the home evaluate nothing. Memory needs a limit of its own, since two nested `map`s could build a billion items: those that
go into another list's items are counted, up to 4,194,304. A turn counts the same whatever it does, so `x in row`, where `row` is a loop's variable and
no attribute, is asked about only every 500 turns.

## Two readings of the specification

- An unknown match of `never` marks the monitor only if the match "hangs on" it. Marking at once would make the verdicts
  depend on whether a sure match arrived first. The mark waits 2 s for one, and in a file until the end.
- A message for a missing match looks only at the trigger's past. It could say more when a concurrent event happens to
  have arrived, but would then depend on arrival order.

## Checks

Random rules and histories, each in four orders with repeats, reloads and compactions, are held to the brute-force
evaluator: `go test ./internal/monitor -run BruteForce -seeds 8000` passes for the present search. Brute force is too
slow for thousands of events with several terms, so 700 random cases of up to 3,500 events were also run once on the
search before it. The outcomes were equal in all that both finished within 0.4 s, which was nearly all. Some messages
name another event of a run of equal ones; with implied edges dropped as before, the messages were equal too.

For the walks, `-seeds 60000` passed, with 6,000 histories on which walks and tables must agree. `rove check` was also run against the third release on 2,581
random histories of up to 9,000 events, with four rules each, and all 8.8 million outcomes were equal. One case of the 60,000 random expressions differs from the brute force,
which is the less exact there: it rounds `9223372036854775807 - 0.5` to a double, and then finds that equal to the integer.
