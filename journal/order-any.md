# Answers in any order, and deadlines that a trigger states

**Problem.** The commonest rule that users could not write reconciles two records that no context links, such as a
ledger's booking and a bank's settlement. `expect` counted only events that follow the trigger, so records that agreed
were `overdue`. And `within` took only a constant.

## Options

- *A new kind of rule, with a table of unmatched records by the value that `where` compares.* Weighed on paper. It pairs
  one to one, but which trigger is left over then depends on arrival, and it serves only `==`.
- **Chosen: the awaited events become facts, and the instance is an ordinary one.** A later answer finds the open
  instances as before, without the condition on order. A new instance looks once among the earlier facts. Both use the
  index of values. One settlement can thus answer two bookings of one amount: compare an id to prevent that.

`until` and `unlinked` open the same instances, so timers, portions and withdrawals needed no change for any of them.

## Times in a file

An earlier answer must lie within `within` of the trigger, so a fact needs its own time. A record beside the fact would
have to be carried through compactions, pieces and cuts. The time is instead two more of the fact's values, under paths
that no attribute can have. A live event pays two bytes.

In a file no instance expires before the end. With no `where`, each event was therefore tried against every trigger
whose time had run out. Each block of 64 now has the period that it covers, for triggers and for answers. That helps
plain `expect` and `until` too.

CPU time of `rove check` in µs an event, on one core of a busy machine, for 40,000 events a minute apart. One run each.

| Events a key | 8 | 1,000 | 10,000 | 20,000 |
|---|---|---|---|---|
| Plain `expect` by id, for comparison | 3.2 | 3.8 | 3.5 | 3.5 |
| The same with `within: {expr: t.s}` | 5.2 | 4.6 | 3.5 | 3.5 |
| `order: any` by id, a tenth unanswered | 4.1 | 4.9 | 5.3 | 5.9 |
| No `where`, before periods | 4.9 | 11.0 | 51.8 | 98.9 |
| The same with periods | 4.1 | 4.3 | 5.3 | 6.4 |
| No `where`, all triggers first, before periods | 6.0 | 14.4 | 99.9 | 191.1 |
| The same with periods | 5.0 | 6.4 | 5.9 | 8.6 |

## A bound on a stated deadline

A cluster adds its longest `within` to the time for which it marks new keys after a loss, and keeps filters of dropped
events. An expression with no bound would have made both last a hundred years. So a stated time has a `max`, 366 days
by default, and a longer one is `rule_error`. That also catches a timestamp that was sent in place of a duration.

The stated time is stored with its instance. Evaluating it again would need the trigger's values, which may be a piece on
another machine, just to move a deadline.
