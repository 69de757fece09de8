# Records from Kafka

Many fleets already write their history to topics, and nothing read it. Taking the offset as `seq` gave `missing_event` on 100 of 100 keys, since a key's offsets have gaps.

## The invariant

An event's identity and digest follow from its record alone. Whoever reads a record again, even a connector that wakes after losing its partitions, sends a repeat. So connectors need no fencing and no table of keys, and a failed commit is harmless.

The source is `TOPIC.ID/PARTITION#OFFSET`. Under `order: log` the event has `resumes`, and is sent only once its key's previous one is acknowledged.

| option | why it lost |
|---|---|
| Dense numbers for each key | They need a durable table of all keys, which must move at each rebalance. |
| `POST /v1/events` | One stalled key fails the whole body. The outbox's relay already had a stream with an answer for each event, so both now use `tools/nodestream`. |
| Plain CEL on decoded JSON | It rounds a key such as 9007199254740993. The rules' compiler rounds nothing, and already reports mistakes with a line and a hint. |
| Holding rebalances until a poll is acknowledged | A stalled cluster would throw members out of the group. Instead each assignment is a new `partition` value, and an old one is never committed. |

These were weighed on paper. `order` has no default, since either choice gives wrong verdicts on the other kind of topic.

## Breaks

Deleted records, a moved offset, new partitions and a record with no readable key can each take an event from any key. The first design raised an epoch in the source and reported a drop filter. Reading the engine showed three faults:

- A filter only marks a monitor. Its triggers are still judged, so they would be falsely violated.
- An epoch depends on who read the record and when. Records that were sent and not committed would be doubled.
- A new epoch cuts every live key from its past, which is safe only if the rules have `starts`. A connector's token may not read the rules.

`unsure` is in neither identity nor digest, and keeps the edges that are known. So a break makes later events unsure, and its time is committed with the offset. A set in memory exempts the keys that were seen to start since.
The price is that for `doubt-for` after a break, a rebalance makes the keys under way unsure. Most real topics begin with a break, since their first records have expired.

## What the fault test found

The test kills, freezes and adds connectors, freezes and kills nodes, and moves the brokers' leaders, while kcat writes about 32,000 counted steps.

Its first run failed. After a change of leader, `kfake` says that it does not know the old epoch until something is written in the new one, and franz-go then rewinds and reports lost data. The connector took that as a break, and keys became inconclusive.
A rewind need not mean a loss, so the reader now keeps a fingerprint of its latest record. It is a break only if the record at that offset has changed. The test then passed unchanged.

Two bugs were planted by hand, and the test found both: committing without waiting for acknowledgements, and sending a key's events without waiting for each other.

The YAML library reads `[host:9092]` as a list of mappings, so `brokers` is one text with commas.

## Speed

The aim was 100,000 records a second for a core, and the first version met it, so nothing was tuned. `BenchmarkKafka` ran 200,000 records of about 190 bytes with tokens. Three nodes, the brokers and the connector shared one core of a busy machine, in one run each.

| order | busiest key's share | records for each second of the connector's CPU | records a second on that core |
|---|---|---|---|
| `tokens` | 1% | 157,000 | 42,000 |
| `log` | 0.1% | 159,000 | 34,000 |
| `log` | 1% | 104,000 | 17,000 |

A busy key is the limit under `log`. It takes one record for each round trip, and each record is a source, so in `rove check` an event cost 80 µs on a key of 10,000 records and 160 µs on one of 50,000. All those verdicts were exact.
Numbering a key's events densely within aligned blocks of offsets would mend both. It was not built: a new reader must go back to the block's start, and a changed mapping or a deleted segment would renumber events that were already sent.

## What the dependencies cost

| with franz-go and OTLP's messages | without | with |
|---|---|---|
| stripped binary | 51.0 MB | 55.9 MB |
| CPU for `rove version`, two medians of 40 | 21.8 and 22.7 ms | 22.4 and 27.4 ms |
| an idle node's own memory | 21–23 MB | 21–24 MB |
| its resident pages of files, which nodes share | 49.7 MB | 53.2 MB |

franz-go's packages take about 0.1 ms to initialise. One regular expression of ours with `{1,249}` took 0.9 ms and 227 kB, and lost its count.
