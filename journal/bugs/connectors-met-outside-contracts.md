# Connectors and logs met what other products write

**Found by.** A tester who modelled inputs on public bug reports, and a reader of the specifications. [Mappings and offsets](../mappings-and-offsets.md) has the finds about Kafka.

| what was seen | fix | other ways |
|---|---|---|
| A Collector's default batch of 8,192 spans passed 16 MiB, got 413, and was lost whole. | The limit is 64 MiB. One body at a time may pass 16 MiB, so the bodies in memory grow from 128 to 176 MiB. The wait for the cluster begins once a body is mapped, or a slow body would get 503 on each try. | A 503 in place of the 413 only has the exporter repeat the same body. |
| Rejected spans looked accepted, and failures were plain text. | The answers are OTLP's own messages. | Their generated packages bring in a gRPC gateway, for four fields. |
| By reading: a trigger and an answer that was 2 s late came in one export, and passed. | Spans' events are dated, like a backlog's. Clocks still give no order, and a time that can't be true lets nothing pass. | Counting from arrival errs by an SDK's 5 s of gathering, where clocks err by far less. |
| JSON, base64 and decimals in strings could not be read. | Four functions, for mappings only. | In rules, each would need its work and memory accounted for, and its twin in the oracle. |
| A second column of times stayed text. | A date with a time of day is spelled as the event's own time, if the log leaves it one reading. | A function that parses any spelling would guess at formats that the whole log settles. |
| One row in October's repeated hour refused the whole log. | That row is a dropped event, so only its case is `inconclusive`. `--repeated-hour` settles it. | Either reading can pass a late answer. So can giving it no time. A whole day would have rules count by the calendar. |

**A connector is heard.** Settling waits until each sender has been heard. A topic outlasts its connectors, so a whole group gives one name, and any member answers once the cluster's cursors have passed the log's ends.
With a name for each process, every restart would have been a sender that is given up, and a rebalance could have let both members answer for a partition that neither had.

**Tests.** `TestAnExportIsAnsweredAsOTLPSays`, `TestSpansMeetADeadlineByTheirOwnTimes`, `TestWhatAMappingMakesOfARecord`, and rows in replay's table of logs.
