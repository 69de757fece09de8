# Reporting unlinked events

**Problem.** `forbid` judges the trigger's past. A shop whose rows carried no context shipped 29 cancelled orders, and
`forbid: cancelled` passed them all. The rule now has one more instance for each key, which says `unordered`. It must
come in any order of arrival, so a cancellation that arrives after the shipment has to find that trigger. The monitor
kept no triggers of `forbid` rules.

## Options

- *Keep only each source's latest trigger.* Weighed on paper: a monitor knows an event's past only as a set of facts,
  so it could not tell whether that trigger is in it. `where` can also read any trigger's attributes.
- *A second search, written for this alone.* Weighed on paper: it would lack the marks and indexes that keep 10,000 events quick.
- **Chosen: triggers become facts, and the one search can look beside a trigger.** Of a trigger and a match, one event
  becomes ready last, and no fact follows it. If that is the trigger, some chain's last event must lie outside its past.
  If it is the match's newest event, some trigger must lie outside that event's past. Both start with one question to a
  cursor, and on a well-linked key that is all. The conditions on order go into the levels' sets of dropped facts.

A run of equal events used to be kept as its first member. That would miss a trigger which follows the first and
races with the second, so the last term of each chain now keeps the whole run.

## Old states

Marks and guards are stored by a role's place in its type. The first plan was to link each entity twice, once for each
format. It was enough to leave the order of roles alone, and let format 2 store marks for more of them. A state keeps
the format that it was born with. In a one-off comparison, `fd5eef8` wrote 4,089 states from random rules and half a
random history. The new code then folded the whole history into each, with compactions, and gave the same verdicts.

## Long-lived keys

Kept triggers would have brought `limit` to a healthy key after about 23,000 of them, where there was none before. So
they are kept only until the history is half full. After that, a forbidden match with no concurrent trigger among
those kept gives `limit`, and a key with no such match goes on for ever.

## Cost

`BenchmarkHop` loads, folds and stores each of a parcel's 12 events. These are CPU times of nine alternating runs on a
busy machine, and include the [longer digests and exact numbers](exact-values.md).

| | `fd5eef8` | now |
|---|---|---|
| state | 157 bytes | 182, of which 24 are the digests |
| median time for an event | 833 ns | 919 ns |
| range | 677 to 854 | 653 to 1,000 |

Single runs of 10,000 events on one key took 14 to 153 ms for three rules and four shapes of history, and 10 to 57 ms
with `unordered: ignore`.

A pattern of several chains could take n³: thousands of triggers race with one chain, and all events of another follow
them. So a trigger that fails now speaks for those in its past. That doesn't hold if the rule reads the trigger or has a
last `not`, so those were measured: 17 rules, on up to four shapes of history with a third of the events unlinked
triggers, in single runs on a busy machine.

| `forbid`, with `when: t as t` | 2,500 events | 10,000 events |
|---|---|---|
| a last `not`, alone or beside another chain, or `x.id == t.id` on the chain that has the newest event | under 35 ms | under 160 ms |
| `a as x -> b` or `a as x, b`, where only an older event is compared with the trigger | 0.2 to 0.6 s | 4 to 7 s |
| `a as x, b as y`, where `x.id + y.id == -t.id` | 1.9 s | 5,339 events in 8 s |

These grew as n², not n³, because the indexes answer the innermost level, and none gave `limit`. The second row is at most about 1.5 ms for an event.
The third takes as long when all triggers come last, which is the n for each trigger that such a `where` costs anyway. So the search was left as it is.
A `where` on three events that no index serves was not measured, and should still be cubic, as it is for linked events.
