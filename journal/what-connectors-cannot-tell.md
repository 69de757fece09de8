# What connectors and files can't tell

## No fix is possible

Each of these has two runs that give rove the same input, and need different answers.
The rows on growth and on a slow producer overlooked a third answer, which is [a doubt that settles](bugs/partitions-added-before-the-first-start.md#what-no-reader-of-one-partition-can-see). [The loss that follows a kill](bugs/kill-between-commits-hid-a-loss.md) is now a break.

| bug | one run | the other | why neither answer serves both |
|---|---|---|---|
| An event before its connector's first start | A record was written, and a consumer emitted `handled`. No connector has started yet. | There is no Kafka, and the step was skipped. | The cluster has the same rules and the same one event. The second must be `violated`, and the first can last longer than any wait. A field in the rules would only be a second way to say what a connector's start says. [The exact runs](bugs/event-before-a-connector-misleads.md) also rule out doubting unseen types. |
| A lost twin span | Two spans had one id. The one with the child was lost. | There was one such span, and the child is its own. | The exports are the same bytes. To doubt the first is to take every edge from every trace. |
| `resumes` before an earlier generation | `p#1` has an event, which is posted later. | `p#1` has none for this key. | The event names no generation, and each key's first record in a topic is the second run. Only a sender knows, so `rove emit` checks its file. |
| A stored last nanosecond | `bb9736ec` stored a trigger at `23:59:59.999999999`. | `4e200e32` stored one with only that date. | Run side by side, the two releases gave the same 30 bytes of state. An answer at 00:30 is within two hours in the first, and may be a day late in the second. `overdue` is the safe one. |
| A source with a connector's form | A program's source is `depot.00004711/3#1`. | A topic `depot` has an id that begins so, under `order: tokens`. | The lines are the same. The second gives false violations without its mapping, so `rove check` asks. |
| Growth under a partitioner of one's own | A topic had two partitions, and got a third. | It always had three, and no key has gone to the third. | The logs and the metadata are the same. Only the first is a break, and a break in the second makes a month of verdicts unsure. |
| A timely answer whose connector is down | The answer is in the topic. | No answer was written. | The cluster hears nothing in both, for any length of time. The second must be `overdue` in the end, and a verdict is final. [A short outage](mappings-and-offsets.md#a-deadline-waits-for-the-roll-call) no longer costs that. |
| A key that a named record does not mention | A program acts on what it read of key B, but names only a later record of key A. | It never looked at B's record. | The tokens and the log are the same. The second is a violation, and the first breaks the promise of `followed: true`. |
| A loss that follows a kill | A broker lost a record of key K that it had acknowledged, before any connector read it. | K's producer skipped that step. | The log, the cursors and the monitors are the same. So no reader can survive a broker that loses records, and the record that a killed connector did read is only a chance sign of that. The monitor has that record, so its own key is [still right or unsure](bugs/kill-between-commits-hid-a-loss.md). `seq` finds any such loss by its gap. |
| A slow producer | K's middle step goes to its old partition, where it is yet to be appended, while its next step is already in the new one. | That step was skipped. | All partitions are the same at that moment, however many a reader looks at, and a producer may retry for any length of time. `order: log` is the operator's word that a key stays in one partition. `seq` needs no such word. |
| A connector that is gone | It will never return. | It is down, and records pile up. | Both are silence, for any length of time. In the second, an absence is no violation. |

## Attempts that failed

Each of these was built, made its bug's test pass, and was undone.

| bug | the change | what broke |
|---|---|---|
| A slow producer | No key's start counts for 30 days after new partitions. | A sound key that began an hour later was `inconclusive` from its second record on, as all would be. |
| Growth under any partitioner | An empty partition after a used one is a break. | A topic of 48 partitions and 120 keys that never grew was a break under two of the three default partitioners. |
| A key that a named record does not mention | Each answer under `log` doubts all other keys. | A consumer's real violation on another key became `inconclusive`, under a rule that has none of the topic's types. |
| A lost twin span | No span follows its own children. | Sound traces lost those edges too. `TestAQuestionDoesNotWalkItsTrace` got an empty answer, and a service that was wrongly listed in `sync` no longer gave any false edge, so `sync` had lost its effect. |
| A source with a serial number | Eight decimal digits are no topic's id. | A connector's file was judged with no mapping, and exited 0. One random id in 43 has only such digits. |
| A timely answer whose connector is down | Deadlines wait 30 s longer beside a topic's connector. | No other test of backlogs failed. But each `overdue` then comes 30 s after its promised time, and a longer outage still shows the bug. |
| A stored last nanosecond | A whole day ends one nanosecond earlier, so a stored last nanosecond is exact. | On real nodes, the answer to `bb9736ec`'s trigger was `satisfied`. But so was the answer at 00:30 to a trigger that `4e200e32` had stored for the whole day before, which either release alone calls `overdue`. That is a silent pass. Only an upgrade straight from `bb9736ec` could know which it has, and rewriting states there was not tried. |
| An export that is repeated across an upgrade | References have the host's name and no fingerprint, as in `4e200e32`. | A client's span again followed its twin's child, and the name again depended on the host. A false edge is worse than one conflict. |
| Services' names | Sources and skeletons have no service. | Every span's verdict named the service `unnamed`, which failed two random tests. |

## Open, with options that were only weighed

**A producer that is slow to learn of new partitions.** A key starts in its new partition, gets a record in its old one, and goes on in the new. That partition's reader sees just what it would if the middle step had been skipped.
Only the other partition shows the difference. So each connector would have to read all partitions to their ends before each poll's records, for the whole of `doubt-for`, and one with no leader would stop all.
Exempting no key for that long is sound, but makes a month of verdicts `inconclusive` after an ordinary change. A check in the monitor helps only if the middle record happens to arrive first.
So reading all partitions would narrow this bug to records in flight, and not end it.

**Services' names.** A span's service is a part of its events' identities, and the peer must name those. Taking it out would make each repeated export across that upgrade count twice, and `--service` would again find no span.
