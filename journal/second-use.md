# Second use

**Method.** A fresh clone, with the README and `docs/` as the only guide. First came the README's commands. Then a shop was built outside the checkout:
PostgreSQL 15, an order service in Go, a payment service in Node.js, a relay, and six nodes in three zones with three kinds of token in files.
The machine's load average was near 90 on 32 cores, so no time here is a measurement.

## Verdicts

Each case was written down with the verdict that it should get. None got another.

| case | result |
|---|---|
| A good order with two parcels, and four bad ones: a payment that rolled back, a missing parcel, refunds past the capture and past a count, and an event after the close | The six violations that were meant, and no `inconclusive`. Three rule tests of the same rules passed. |
| A new rule with `severity: none` | Its alert had that label at a stand-in for Alertmanager. An older key did not get the rule, and `rove rules` counted the old versions. |
| That rule withdrawn | No more verdicts, on old keys or new. |
| An entity with `retain: 20s` | Its key was gone within 45 s, and a later event got `*` `expired`. |
| The token to emit and the cluster key replaced | The nodes went on. The relay that kept the old token exited, and events waited in the table for the next one. |
| `rove restart` on each node, under 40 orders | 2 to 3 s a node, and exactly the 440 verdicts that were due. |
| One zone killed | The next order was judged. |
| A backup, more orders, and a declared restore | Open keys got `state_lost`. A second refund of 90 on a capture of 100, whose first refund was lost, was `inconclusive` and not `satisfied`. The forwarder reported the loss and exited. |

The page took the token to read, listed the newest verdicts, and explained the one that was clicked.

## What got in the way

| what happened | change |
|---|---|
| With `retain: 20s` on sessions, an order's violation could not be explained a minute later. The one trace log was kept for the shortest retention of any entity. The manual said so, but nobody who sets a session's retention expects it. | The trace log has two parts. See below. |
| `when: '*'` with `forbid: closed` listed `closed` as its trigger. A healthy rule, whose forbidden type never comes, would be reported as never triggered, also to Prometheus. | Its trigger is `*`, and counts as seen. |
| `rove explain` printed three violations and then eight satisfied findings, which pushed them off the screen. | Satisfied findings show only if there are no others, or with `--all`. |
| A wrong token and no token got the same words, which spoke of "the cluster's token". | Each has its own message. |
| `rove status` listed nodes in the order of joining, and a key's holders but not its other members. | Nodes are sorted. Witnesses and spares are shown. |
| Only the internal pages said what a holder, a witness or a spare stores. Two pages still counted three members, and one said that a Kubernetes rollout copies shards. | The operator's page begins with the members, and the others link to it. |
| Over half of the metrics were in no page for users. | One page has all. Tests compare the manual with the metrics and with the flags. |
| The page on access gives services different tokens, but a client's secret for sealed context defaults to its token. | That page says to set `ROVE_CONTEXT_SECRET`. This was found by reading. |
| The upgrade steps did not say when to change the systemd unit. The new one restarts with SIGUSR1, which `fd5eef8` does not handle. | The changelog gives the order. This too was found by reading. |

Both clients already trimmed a token's final newline, and their tests now hold that. `systemd-analyze verify` (252) has nothing to say of the unit, but that the binary was not installed.

## Two trace logs

A segment expires whole, so entities that share a file share a retention. These options were weighed on paper.

| option | why not |
|---|---|
| Keep the longest retention, and hide old events when searching | Data past its retention must leave the files. |
| Rewrite segments without the expired events | It reads and writes the whole log again for each short retention. |
| A log for each entity | A rules file can have thousands, each with its buffers and padded writes. |

So entities with a retention below the cluster's share a second log. Without any, an append costs one more atomic load.
An entity that becomes brief has events in the common log, so that is kept as briefly until they have gone. A small file records that this is done, or every restart would do it again.
Two costs remain: that one loss of older raw events, and that brief entities all get the shortest of their retentions.

## Public logs on a cluster

Each log went to five nodes by `rove replay --send`, and through `rove check`. All 28,425 verdicts had the same ids, outcomes and reasons on both.

| log | rule | satisfied | violated | overdue |
|---|---|---|---|---|
| BPI Challenge 2012 | approved after accepted and finalized | 2,246 | 0 | |
| | activated after approved | 1,587 | 659 | |
| Road traffic fines | collection after notification and penalty | 3,387 | 0 | |
| | sent within 90 days, by `where` | 2,600 | 3,970 | |
| | the same, by `expect` | 2,600 | | 7,400 |
| CoSeLoG receipts | T05 after T02 and T04 | 1,299 | 1 | |
| | T10 after T04 | 975 | 308 | |
| ShiViz: Chord, broadcast, Voldemort, EWD998 | a reply, delivery, disconnect or receipt follows its cause | 5, 9, 6, 320 | 0 | |
| ShiViz: WiredTiger | no concurrent writes | | 3 | |
| Hotel reservation | rate after geo | 1,000 | 0 | |
| Online Boutique | shipping after the charge, for 18 checkouts with a client's and a server's span each | 36 | 0 | |
| Zipkin's Kafka trace | a consumer follows a producer, for the start and end of 7 spans | 12 | 2 | |

The 7,400 are the 3,970 late fines and the 3,430 that were never sent. The cluster had given them all when it was read, 36 s after the last log.
Two first attempts were refused. Voldemort's log has a stray line, and the pattern that the message offered worked. The first pattern for EWD998 also matched the initial state, which is no event.
