# Measuring a sick fleet

Until `fd5eef8`, the benchmark's only fault was a kill, and its clusters were new. On real machines, one slow disk among 48 took the p99
from 30 ms to 190, and nothing in the repository could show that. So `bench/onemachine` and the audit got slow disks, stutters, bad links,
zones and an aged cluster. They work on an unchanged binary, so that old and new can take turns. [The manual](../docs/operating/load.md#benchmarks) lists the scenarios.

## Choices

- **Each run carries its own calm figures.** A fault starts 5 s into the window, and verdicts are timed on each side of that. Below, the calm
  p99 at 10,000 events/s ranges from 10 to 98 ms with the machine's other work, so a calm run made at another time is no yardstick.
- **A slow disk is the kernel's I/O throttle on a loop device**, at 40 operations a second. It slows any way of writing, which a filter on
  `fsync` would not. We did not throttle the shared disk, for fear of holding up its journal for every node. Only version 1 of control groups was tried.
- **Bad links are the audit's proxy.** It needs no root. It stalls a connection as a retransmission would, and never shrinks TCP's window, so it is a model of loss.
- **The aged cluster is filled once.** Five million parcels took 11 minutes on the busy machine, and 3.0 GB. A run links the tables and copies the rest.
- **The flood is another process**, so that its backlog can't slow the bystander's generator.
- **Two more shapes of workload.** At 10,000 events/s, `fd5eef8` sent 293 peer bytes an event for the usual shape, 320 for `onward` and 752 for `deciding`.
  The usual shape's events did not change: 20,000 parcels give the same file from both binaries.

## The figures of `fd5eef8`

These are single runs on 16 cores of a 32-core virtual machine with one disk. **The machine was busy**, with a load average of 20 to 90.
"Others" is how many of the 16 cores other work kept busy. Calm times are up to several times those of an idle machine,
so read the ratios and the large effects only. The load used the newer client library, with four rules and 1,000 processes.
No verdict was wrong, missing or doubled, and only the flood gave inconclusive ones.

Calm, for 5 s (`--duration 5s --warmup 1s calm`):

| scenario | p50, p99, slowest, ms | node µs an event | peer bytes | MiB | others |
|---|---|---|---|---|---|
| `client-10k` | 7.0, 33, 53 | 224 | 293 | 89 | 6.7 |
| `client-33k` | 7.3, 36, 73 | 104 | 279 | 97 | 4.1 |
| `client-100k` | 42, 356, 556 | 43 | 267 | 114 | 4.4 |
| `client-full`, 168,000/s | | 32 | 269 | 120 | 3.2 |
| `http-10k` | 5.4, 15, 23 | 352 | 287 | 102 | 2.7 |
| `http-33k` | 6.8, 23, 43 | 126 | 245 | 104 | 3.4 |
| `http-100k` | 12, 32, 49 | 53 | 226 | 106 | 0.0 |
| `http-full`, 285,000/s | | 24 | 230 | 121 | 0.3 |

Faults of 8 s (`--duration 8s --live 20000 --warmup 1s sick failover`), and of 20 s with five million parcels kept (`--duration 20s --warmup 2s`).
The last two rows had their full length, on the other 16 cores, while an aged run shared the disk.

| scenario | p99 before, after, ms | slowest before, after, ms | under-replicated, s | copied, MB | others |
|---|---|---|---|---|---|
| `slow-disk` | 67, 207 | 87, 327 | 0 | 0 | 10.1 |
| `late` | 98, 197 | 161, 279 | 0 | 0 | 10.3 |
| `lossy` | 40, 230 | 60, 425 | 0 | 0 | 9.0 |
| `stutter` | 16, 55 | 35, 76 | 0 | 0 | 5.7 |
| `kill` | 18, 45 | 27, 159 | 3.3 | 8 | 2.2 |
| `kill-leader` | 36, 208 | 51, 367 | 3.4 | 9 | 4.6 |
| `pause` | 28, 479 | 43, 637 | 3.3 | 13 | 1.4 |
| `pause-leader` | 44, 691 | 65, 872 | 3.4 | 16 | 4.0 |
| `cut` | 87, 619 | 113, 823 | 2.8 | 13 | 6.0 |
| `cut-leader` | 67, 807 | 102, 992 | 3.7 | 16 | 5.8 |
| `zone` | 30, 8,335 | 41, 9,404 | 6.7 | 29 | 6.6 |
| `aged-pause` | 11, 229 | 25, 566 | 25 | 1,299 | 1.5 |
| `aged-restart` | 10, 212 | 16, 464 | 29 | 1,237 | 4.2 |
| `aged-holders` | 20, 19,350 | 28, 20,808 | 80 | 2,447 | 5.4 |
| `aged-add` | 34, 5,947 | 64, 7,094 | 0 | 533 or more | 9.5 |
| `aged-remove` | 40, 345 | 59, 540 | not counted | 727 or more | 8.6 |
| `aged-expiry` | 707 throughout | 1,733 | 0 | | 0.0 |
| `burst`, other keys | 89, 351 | 127, 485 | | | 9.1 |
| `flood`, the bystander | 15, 76,218 | 24, 80,085 | 18 | | 11.7 |

In the flood, the cluster kept up 79% of its capacity of 38,000 events/s, and the bystander got 559 inconclusive verdicts where 6,712 verdicts were due.
Its "others" include the flood's own process. The leaving node of `aged-remove` took 25 s, which was its limit.
An earlier `aged-add`, with less other work, had a p99 of 70 ms, and we don't know how much of the difference is the machine.
`aged-term`, a settled `aged-calm` and 15 million parcels were not measured.

## What we got wrong

- **Healthy is not at rest.** The first `aged-calm` sent 3,122 peer bytes an event, with a p99 of 148 ms. After all nodes start, `fd5eef8` moves
  shards for a long while, and reports full health throughout. A run now waits until epochs and peer traffic have stopped. `aged-expiry` can't wait, so its figures include those moves.
- **Nor is a node missed at the moment that it ends.** `aged-remove` saw full health just after the exit, and stopped counting. The count now ends
  when the cluster is at rest. The rows for adding and removing were taken before that change.
- **The audit's `zone-lost` first passed for the same reason.** When it did notice the loss, it waited one minute for copies that a cluster puts off
  for three. It now decides monitors that were hosted in the zone, and then rebuilds the zone on empty disks.
