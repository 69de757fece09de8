# Totals, and `not` terms that read the match

**Problem.** A shop's most important rules could not be written: refunds never pass the captured sum, and each hold has
its own release. A total ranges over a trigger's past, which is a different set for each trigger. It should cost about
the same on a key's 10,000th event as on its first.

## Options

All but the last were weighed on paper only.

- *One running total in the state.* It is wrong as soon as two events race, and those are the cases that matter.
- *One cached total, moved from past to past by adding and subtracting.* `min` and `max` can't subtract, and two
  sources that take turns would move it across the whole history each time.
- *Prefix sums along chains, with a vector clock.* It takes memory for every step and every concurrent source.
- **Chosen: a subtotal for each step, in memory only.** A step with one parent starts from that parent's. A step with
  several starts from the fullest, and adds the facts that the tables of pasts show to be new. The state holds only the
  attributes. A monitor that is loaded afresh catches up at its next trigger, and that work counts toward no limit, so
  a verdict doesn't depend on where the monitor ran. A key with up to 64 facts just adds them up.

`BenchmarkTotal` has two sums, one with a multiplication. It gives the CPU time for an event, as the best of 20 runs on a busy machine.

| history | first 200 events | last 200 of 10,000 |
|---|---|---|
| one line | 3.6 µs | 2.8 µs |
| two lines that never meet | 2.9 | 2.1 |
| ten sources with no links | 1.9 | 1.9 |
| links to two of the last 8 events | 4.1 | 4.2 |
| fans that join | 3.6 | 4.1 |
| links to any two earlier events | 4.3 | 6.4 |

On three local nodes, one key took 10,000 events, each at the next node, under a rule with two sums. The median time to
acknowledge was 1.42 ms for the first 500 and 1.45 ms for the last 500, in one run.

A total that reads its trigger is worked out again each time. On 10,000 events, `count("t", attrs.u == t.u)` with two
values of `u` took 0.2 s in all, and a sum with `?:` over the trigger took 2.2 s.

## `not` terms

A plain `not` is a set operation on the tables. One that reads names can't be, so it becomes a barrier: a test at the
first level where its events are all picked, which looks between them with the same indexes as `where`. The parts of
its guard that read only `attrs` are still evaluated on arrival, so their attributes stay out of the state. Marks leave
out a barrier whose names they lack, which is safe because they only prune. With 3,333 each of holds, releases and
triggers, the rule above took 53 ms.

## What went wrong

The first benchmark also had histories that arrive backward. Their last event releases all the others, so its "last
200" measured nothing useful.
