# Three, four or five acceptors

## Problem

A commit needs three disks. With only three members, every one of them can hold it up. There are two cures: move work off a machine
that stays slow, or add spares so that any three of four or five will do. Spares cost frames and syncs, and each one is another machine that can help to make three failures.

## Method

All rivals are the same code, with `placement.Acceptors` set to 3, 4 or 5. With 3 there is no spare, so a commit waits for all members and no backup can take over.
That is the rule of `fd5eef8`, though not its code. Placement by health was turned off by setting `slowMargin` to an hour.

```sh
go test ./internal/verify/sim -run Rivals -rivals 3 -v
go test ./internal/verify/sim -run ALostZoneHolds -v
```

The first runs the Kestrel workload with uneven depots at 2,000 events/s, on 20 simulated machines. Four more hold shards and get no events, and one of those is the sick one.
There are 96 shards, a sync takes 0.5 ms on average, and computing takes no time. Ten seconds are measured after 45 s of load, so placement has had time to act. Every verdict is checked.
In the "passing" rows, any of the 24 disks is slow for 300 ms, and others are drawn each second. Cells are the middle of three seeds.

## Figures

The p99 time to a verdict is in ms. Brackets are without placement by health.

| | three | four | five |
|---|---|---|---|
| calm | 4.2 | 3.7 | 3.9 |
| one disk takes 25 ms more | 4.4 (105) | 3.8 (3.8) | 3.7 (3.7) |
| one machine's frames are 40 ms late | 4.4 (82) | 3.8 (3.8) | 3.8 (3.8) |
| one machine loses 5% of its frames | 4.1 (6.4, and 50 in one seed) | 3.7 (3.9) | 3.8 (3.8) |
| one machine is frozen for 50 ms in 500 | 4.1 (7.1) | 3.7 (3.8) | 3.8 (3.9) |
| one passing slow disk at a time | 68 | 3.9 | 3.8 |
| four passing slow disks at a time | 110 | 46 | 4.3 |
| longest wait for an acknowledgement when one of three zones is cut off, 12 nodes | 2,340 | 2,320 | 12 |
| frames an event, calm | 7.18 | 7.78 | 7.93 |
| syncs an event, calm | 2.98 | 3.28 | 3.34 |
| triples of machines whose loss needs an operator, of 2,024 | 24 | 92 | 217 |

Frames and syncs are high for all three, because at 100 events/s a machine nothing batches.

## Choice

Five. Placement alone cures a machine that stays slow, but only after 35 s, and does nothing for one that is slow for a moment.
Four hide any one slow machine as well as five do. They fail when two members are slow or gone together, and with three zones one zone always has two of the four.
The fifth member costs 2% more frames and syncs than four, and five cost 10% and 12% more than three.

The real price is the last row: 11% of all triples need `rove recover` if they are lost for good at once, against 1%. That share falls with the square of the cluster's size.
A pure ring would have 144 such triples. Teams that are drawn to copy little overlap less.

With five, placement by health gains nothing measurable in this p99. It stays because a slow member uses up one of the two failures that a shard can hide, and because it names the machine.

## What was not measured

CPU, real machines and high rates. A first run let the sick machine take events too. The late link then gave a p99 of 82 ms with five acceptors, with or without placement, since no placement helps a sender whose own node is late.
