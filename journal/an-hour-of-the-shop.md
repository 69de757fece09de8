# An hour of the shop

A tester who wrote none of the rings ran a shop in four languages on `4ac51421` for 60.5 minutes without a break. No violation passed and no healthy order was violated.
It found [a wait](bugs/a-relayed-stream-waited-for-a-silent-node.md) and [two costs](bugs/go-programs-stopped-lending.md), which are fixed.

## Method

Three nodes with the defaults, two agents and 22 services shared four cores with the driver, and at times with other experiments. Each language had a service beside each of two nodes and each agent.
Five more were never stopped, and one Go service had no URL. An order went through random services, by HTTP and by an exported token, under eight rules. One had `within: 3s`.
A quarter of the orders also wrote to a long-lived customer's key, a tenth called an unlisted host, and 7 in 40 had a planted bug.

Each service logged every emit before and after the call, with a causal past that it carried in the bodies, apart from rove's tokens. A checker computed each instance's outcome from those logs, and compared it with a followed stream and the final listing.
It reported a flipped verdict of each kind and a removed one, when those were planted.

| faults | `SIGKILL` | `SIGTERM` | `SIGUSR1` | pauses |
|---|---|---|---|---|
| services, with 15 rolling deploys | 245, and 193 orders to die just after an emit or a burst | 377 | | |
| nodes, one at a time, for 0.3 to 15 s | 37 | 22 | 28 | 42 |
| agents, for 0.3 to 40 s | 53 | 31 | | 58 |

## Verdicts

208,393 orders had 1.14 million events with their customers, and bursts wrote 113,650 more keys. 1,155,029 verdicts were `satisfied` and 39,861 `violated`, all rightly, and 20,858 of those were settled.
None came twice, and the listing equalled the stream. Every instance had a verdict, but for 498 races in doubt, whose keys were marked.

| 11,034 `inconclusive` | count | cause |
|---|---|---|
| `overdue` | 5,312 | The answer was late, or never emitted. |
| | 410 | It was within 0.25 s of the limit. |
| | 2,302 | It was timely, but the service with no URL had an event of the order while its agent was out. |
| | 51 | The same service, in the first find, the first lead or a shorter outage of its agent. |
| `unsure` | 1,015 | A planted race followed the unlisted host. |
| | 943 | Three outages of an agent passed the pending timeout. |
| `missing_event` | 504 | An event's drainer was out for that long, and its writer was dead or had no URL. |
| `unordered` | 492 | A planted race followed the unlisted host. |
| | 4 | The service with no URL was cut off after it had joined two branches. |
| `dropped` | 1 | That service was cut off for over 30 s, and got a process's `*`. |

So a Go program should have URLs even beside an agent: every timely answer that was `overdue` was on an order with an event of that one service.

## Memory

These are MiB of anonymous memory, in processes that were never restarted.

| minute | 1 | 15 | 30 | 45 | 60 |
|---|---|---|---|---|---|
| node | 50 | 91 | 110 | 124 | 125 |
| agent | 8 | 11 | 11 | 11 | 11 |
| Go | 7 | 10 | 12 | 13 | 19 |
| Node.js | 33 | 93 | 91 | 108 | 136 |
| Python | 23 | 30 | 38 | 46 | 52 |
| Java, with `-Xmx128m` | 106 | 120 | 125 | 130 | 138 |
| all rings | 3.0 | 3.4 | 3.3 | 3.9 | 3.6 |

The largest ring had 388 KiB, and none was left at the end. The programs were still growing, so new ones each got 250,000 keys in a minute.
Over the second half of those, Python went from 78 to 81, Node.js from 91 to 99, Go from 22 to 29, and Java from 140 to 174. Java's live heap stayed between 36 and 40 over 800,000 keys.

## Two more runs

- **Lost edges and lost rings,** for 10 minutes on five nodes with a pending timeout of 12 s. A proxy dropped the tokens of answers that had events, services were paused, and machines crashed or froze.
  Of 14,709 orders none got a wrong verdict, and all 13 processes whose rings were deleted had a `*`. So did six that were out of reach for 16 s.
- **The hour's shop with the fixes,** for 15 minutes and 34,880 orders. No verdict was wrong. The two lasting Go programs lent their rings for 13% and 58% of the time, against 0.3% and 2.4% in the hour.

## Two older leads

- **An agent was given up after a pause of 2 s.** That was [the roll that was not repeated](roll-call.md). The commit before `890fbf8f` left 98 of 494 orders `unsure`, and `4ac51421` none of 1,418.
- **Forty nodes with one `ROVE_SPOOL` stopped acknowledging.** Each node connects to each ring, and `rove load` has 1,000 in one process. It used up its 20,000 descriptors, and acknowledgements stood still even at 3,000 events/s.
  With a directory for each node it needed 6,000 and went on, as it did with 400 rings in one directory under overload.

## Leads

- A Go program with no URL takes 3.1 s to leave a node that falls silent, since its agent passes on one stream at a time. In the hour, one such pause and then a kill of the agent made 33 answers `overdue`, which 3.1 s does not explain.
- A process that was reported while it was only frozen gets no second `*` when its ring is later lost, so its verdict has the earlier time.
- If a node returns after the one at which a process finished has restarted, it logs that process as vanished. No verdict follows. Whether doubt then fails to settle was not tried.
- Protected clusters, other users, a full tmpfs, cut links, Kafka and PostgreSQL were no part of these runs.
