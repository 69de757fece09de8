# What connectors and files can't tell

## No fix is possible

Each of these has two runs that give rove the same input, and need different answers.

| bug | one run | the other | why neither answer serves both |
|---|---|---|---|
| An event before its connector's first start | A record was written, and a consumer emitted `handled`. No connector has started yet. | There is no Kafka, and the step was skipped. | The cluster has the same rules and the same one event. The second must be `violated`, and the first can last longer than any wait. A field in the rules would only be a second way to say what a connector's start says. |
| A lost twin span | Two spans had one id. The one with the child was lost. | There was one such span, and the child is its own. | The exports are the same bytes. To doubt the first is to take every edge from every trace. |
| `resumes` before an earlier generation | `p#1` has an event, which is posted later. | `p#1` has none for this key. | The event names no generation, and each key's first record in a topic is the second run. Only a sender knows, so `rove emit` checks its file. |
| A stored last nanosecond | `bb9736ec` stored a trigger at `23:59:59.999999999`. | `4e200e32` stored one with only that date. | Run side by side, the two releases gave the same 30 bytes of state. An answer at 00:30 is within two hours in the first, and may be a day late in the second. `overdue` is the safe one. |
| A source with a connector's form | A program's source is `depot.00004711/3#1`. | A topic `depot` has an id that begins so, under `order: tokens`. | The lines are the same. The second gives false violations without its mapping, so `rove check` asks. |
| A connector that is gone | It will never return. | It is down, and records pile up. | Both are silence, for any length of time. In the second, an absence is no violation. |

## Open, with options that were only weighed

**A producer that is slow to learn of new partitions.** A key starts in its new partition, gets a record in its old one, and goes on in the new. That partition's reader sees just what it would if the middle step had been skipped.
Only the other partition shows the difference. So each connector would have to read all partitions to their ends before each poll's records, for the whole of `doubt-for`, and one with no leader would stop all.
Exempting no key for that long is sound, but makes a month of verdicts `inconclusive` after an ordinary change. A check in the monitor helps only if the middle record happens to arrive first.

**Events with no rules.** They must wait, and memory is bounded. Leaving them in the topic means reading it again once rules come, perhaps after the other entities' events have expired, and those would then count twice.
A file would move the bound to the disk. So the source waits, and loses nothing.

**Services' names.** A span's service is a part of its events' identities, and the peer must name those. Taking it out would make each repeated export across that upgrade count twice, and `--service` would again find no span.
