# Mappings and offsets

A mapping had no place in its log. Three open bugs and one needless doubt came from that, and from state that only one connector had in memory.

## The invariants

1. Each entity reads a record once, and [gives its events one identity](bugs/a-new-id-counts-records-twice.md).
2. A record that a program was told about is read under the mapping that told of it.

`tools/connect/progress` has both, with the cursor and the breaks, and knows nothing of Kafka. Each has a random test.

## An entity keeps its own place

Events of an entity with no rules waited in a file beside the connector, and stopped the source once that took half of the free disk. The topic has the same records, so the entity now stays behind, and later reads them with plain fetches between the group's polls.
The spool and its sidings are gone. A restart also no longer reads the whole stretch since the oldest waiting record before it reaches the live ones.

The costs are two. If the broker deletes the records first, that is a break, where the spool would have kept them until a restart. And an item that is added to an entity begins where that entity stands, even if the item had waited under a mistyped name.
Before, the entity's events were all sent again, and expired keys were judged twice. Moving the group's offset back still does that on request.

## Promises

| option | why it lost |
|---|---|
| A fence at the log's end, once all connectors have acknowledged the new mapping | It binds the whole backlog. Whoever starts with a wrong `key` on a topic of 30 days, stops and corrects it, would have all 30 days read under the wrong one. |
| A promise some way ahead of the log's end, to save writes | After a burst on a slow topic, the old mapping would hold for weeks. |
| Answering only once the stored cursor has passed the record | One stalled key, or one entity with no rules, holds the cursor and so all answers of its partition. |
| Sending drop notices for the records in question | It needs no stored text, but loses their violations. |
| **A promise for just the records that were fetched for an answer** | |

These were weighed on paper. The promises of a topic are one more cursor in the view, with the texts of their mappings. An answerer stores one and then looks at the partition's cursor, and a reader stores its cursor and then looks at the promises. So one of the two sees the other, with no clock and no acknowledgement.

The random test found a hole in the first version. A promise was pruned once it had been read, and the reader's own mapping then answered for that record. A reader now raises `Patchy` past other mappings' promises.

Reading never waits for the control group. An answer about a record that some entity has yet to read does: a connector stores promises at most ten times a second, for all partitions at once. So such answers can come 0.1 s later, and wait while there is no leader.

## A key's monitor remembers that it is whole

After a break, a key is sure only if it started later. One connector kept those keys in memory, so each rebalance made all keys under way unsure, for 30 days after a break. Most real topics begin with one.

Reading the past again holds up live records, and a table of keys in the cluster was rejected at the start. But doubt is in no event's digest, and the first arrival stands. So before a key's first record since a break, each reader sends a silent event whose identity is the break's. It is sure if that record starts the key. Later readers send an unsure repeat, which changes nothing, and all later records follow the first.
It costs one more event for each key and reader while a partition is in doubt, and only for an entity with `starts`. It names no past, since it could otherwise order an old record behind later ones.

## A record's own id, seq and time

Debezium writes its last changes again after a crash, and a tester saw 10 of 10 right refunds `violated`.

| option for `id` under `order: log` | why it lost |
|---|---|
| The id as the generation's number | PostgreSQL's positions do not rise in commit order, and an outbox's ids are random. |
| A table of ids in the connector | A crash that repeats records often restarts the connector too. |
| **A generation with no number, which follows all that arrived before** | A connector sends a key's records one by one, so that is the log's order. |

With `seq`, all of a key's records are one source, so the monitor finds a gap by itself and no break matters.

## Times that can't be true

Kafka writes -1 for no timestamp, and some producers write seconds. Both were read as January 1970, so every answer in a backlog passed. A time before 1990, or over 2 s ahead, is now unknown.
No single date is safe for both roles: a trigger needs the earliest, and an answer the latest. So the event is dated at the start of 1970, and a monitor counts such an answer from its arrival.

## A deadline waits for the roll call

An answer that lay in its topic while the connector restarted was `overdue`. An earlier attempt made every such deadline 30 s later. With a roll call the cluster can tell a connector that is caught up from one that is away, so a deadline beside a log now waits just until everybody has been heard, and at most 9 s.
That needed three more changes. A backlog's events state their age, or the answer would count from its arrival. A roll call has the cursors stored at once. And a dead member's partitions move after 6 s, where they took 10.

| three nodes, two connectors and 100 records a second on three cores, `within: 1s` | result |
|---|---|
| how late `overdue` comes with no connector, 8 triggers | 0.13 to 0.22 s |
| with both connectors running | 0.57 to 0.67 s |
| one is killed just before 20 timely answers | 20 `satisfied`, after 6.9 s |

The roll call does not say who is missing. So any sender's death holds these deadlines, within the 10 s that are promised after a failure. 
An answer's age first came from its producer's clock, as all times of a backlog do. A slow clock would then pass a late answer, and so would a timestamp that a stream processor copies from its input.
A second try had a cursor note when a record came well after its timestamp, and distrust that partition for a day. A producer whose first wrong timestamp fell into the outage still passed a late answer, where `5a0151f3` gave `overdue`.
A silent pass is worse, so we deleted that. A record now states an age only if the connector saw it come, or if the mapping names its `time`, which is the operator's word. Without either, a timely answer during an outage stays `overdue`.
A group's other members see the log's ends too, but keep only 2 s of sightings. Keeping more would cover a rebalance, and was not tried.

The doubt of a break must not settle, even under an explicit `settle`. Settling waits for missing edges, and a break may have taken events.

## What else went

The brokers' copy of each cursor served only a cluster that had run `4e200e32`, with the flag `Edited` that guessed whether its mapping had changed. Such an offset is now a break, like any that something else has set. That ends the last silent pass of [that bug](bugs/a-mapping-that-changes-in-an-upgrade.md). An upgrade by way of `5a0151f3` still has no break.

A fetch that brought no records counted as the log's end in four places. One function now asks again below the high watermark, and waits out a throttle.

## What it costs

`BenchmarkKafka` ran once for each version, with 100,000 records on three cores of a busy machine. Under `tokens`, a second of the connector's CPU took 114,000 records at `5a0151f3`, and takes 94,000. Under `log` those are 87,000 and 78,000, and with a busy key 66,000 and 64,000. Nothing was tuned.
