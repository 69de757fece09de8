# Archiving what was stored

## The problem

A node logged each try as it came, and dated it by a copy of the host's arithmetic. A backtest then had to guess which try had counted, whether a key's monitor was new, and whether a gap had taken one of its events.
Four known bugs came of that: [an unstored try](bugs/a-backtest-counted-an-unstored-try.md), [a paused node](bugs/a-backtest-waited-beside-a-paused-node.md), [a kept key](bugs/a-backtest-took-a-kept-key-for-new.md) and [a crash that marked every key](bugs/a-crash-marked-every-live-key.md).

**The invariant:** an event is logged as it was folded, with its number in its monitor, before its sender hears that it is stored. No event is stored without a record.

## Options

Only the last was built. The others were weighed on paper.

| option | finding |
|---|---|
| Keep logging tries, and add a receipt for each commit. | Two records for each event, and twice the lines to sort in a backtest. |
| Log only the exceptions: tries that were given up, and births. | Free for most events, but nothing proves that a key lost no event in a gap. |
| Also log each event that has waited for a second, sent or not. | It doubles the log in an overload. A page says how long events have waited instead, and `through` stays behind that. |
| **Log at the acknowledgement.** | One record, as before. The log's copy of the arithmetic, its look at refused tries and the host's second record of a backdated answer all go. |

- A commit that has had no answer for a second, or whose events are given up, is logged as `unanswered`. A node that stops does so for all, and then sends nothing more. A search for a key's raw events does so for that key, since a verdict can be seen before its host has the answer. A backtest leaves such a try out if the numbers around it are consecutive, or its event is folded as new later.
- The new fields follow the old stamp, whose reader ignores what is left. So no format is needed, and an archiver of `13add524` reads the new logs.
- A number proves nothing on a marked monitor, since drop notices are not counted. Nor does it across a restore, a gap in verdicts, or a time in which the key could have been forgotten.

## Cost

These are from a shared machine with about ten times as many runnable threads as cores.

| for each event | before | now |
|---|---|---|
| `BenchmarkAppend`, in two runs each | 138 to 149 ns, on the reader's goroutine | 385 to 396 ns, on the event's lane |
| A record in the trace log, by its format | | 2 or 3 bytes more |
| The archive of 79,000 events of the Kestrel workload | 50 bytes | 55 bytes |

The benchmark now has the worst case, a commit for each event. A quarter of its time is the wall clock, which was read once for a batch. Appending once for each iteration of a lane would spare that and the lock, but a sender reuses its buffers as soon as it is answered.

## What is left

- Another host folds the events that are left at a crowded key's home, so they have no number. Nor has an event whose first answer was lost, or one of `13add524`. Such a key is judged as before: a gap marks it, and an unanswered try counts.
- So the guess by retentions stays for hours with no numbers. `hindsight.go` stays too, since nodes still log nothing of who was heard.
- If a crash loses a key's last events, no later number shows that. The gap is reported, and the key's timeouts are `dropped`.
