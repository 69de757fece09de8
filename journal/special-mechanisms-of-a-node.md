# Which of a node's special mechanisms pay

**Problem.** A node had six mechanisms that go round the standard library or the runtime's defaults. Most came with other changes, and had never been measured alone.

**Method.** One build of `9f15357` had a switch for each. Each run started fresh nodes on loopback and drove them with `rove load`. The cases took turns, three times over.
CPU is the nodes' user and system time in µs an event. The machine was busy, with a load average of 8 to 24 in the first series and 26 to 105 in the others, on 32 cores.
The same case varied by about a tenth, so smaller gains can't be seen here, and the p99s say little.

Five nodes sharing eight cores, 20,000 live parcels, 8 s:

| case | CPU | p99, ms | largest node, MiB |
|---|---|---|---|
| 33,000 events/s through the library, everything on | 104, 86, 96 | 13, 5, 13 | 84, 87, 82 |
| no sync on the loop's thread | 105, 91, 109 | 9, 10, 13 | 89, 83, 80 |
| no delayed acknowledgements | 93, 103, 108 | 23, 17, 11 | 83, 84, 84 |
| `GOMAXPROCS=8` | 105, 93, 109 | 9, 70, 11 | 85, 85, 82 |
| `GOGC=100` | 92, 96, 111 | 12, 26, 8 | 90, 97, 94 |
| no huge pages | 85, 103, 109 | 11, 11, 9 | 84, 82, 78 |
| glibc's own arenas | 87, 94, 112 | 16, 12, 12 | 82, 90, 83 |
| built without cgo | 96, 91, 103 | 15, 16, 15 | 76, 74, 74 |
| 33,000 events/s over HTTP, everything on | 112, 108, 118 | 6, 11, 10 | 81, 81, 82 |
| no express lane | 124, 132, 130 | 6, 13, 16 | 84, 82, 81 |
| 2,000 events/s through the library, everything on | 335, 380, 434 | 7, 9, 10 | 67, 89, 83 |
| no sync on the loop's thread | 389, 425, 504 | 8, 15, 25 | 74, 73, 82 |

Five nodes with one core each, 33,000 events/s, 80,000 live parcels, 20 s. Two runs gave no report, and we did not find out why. The run with a p99 of 4 s fell behind its rate.

| case | CPU | p99, ms | largest node, MiB |
|---|---|---|---|
| everything on | 69, 82, 72 | 134, 28, 30 | 99, 103, 92 |
| `GOMAXPROCS=1`, the runtime's choice there | 101, 88 | 69, 52 | 105, 108 |
| `GOGC=100` | 75, 79, 68 | 40, 74, 22 | 120, 131, 118 |
| no huge pages | 76, 78, 79 | 90, 33, 4,076 | 100, 96, 102 |
| glibc's own arenas | 79, 71 | 18, 24 | 99, 91 |

Delayed acknowledgements were meant for many quiet connections. So 24 nodes also shared eight cores at 3,000 events/s: 787, 680 and 664 µs with them, and 724, 670 and 671 without.

| mechanism | decision |
|---|---|
| the express lane | Kept. It saves 10 to 19% of the CPU for HTTP senders, in every pair. That is less than the third [first measured](small-posts.md). |
| syncing on the loop's thread | Kept. It saves 11 to 14% on a quiet node, in every pair, and most nodes of a large fleet are quiet. |
| four processors | Kept. On one core it saves about a fifth. |
| `GOGC=15` | Kept. It saves about 25 MiB, a fifth of a node, at no cost that we could see. |
| delayed acknowledgements | Deleted. They were not measured on a real network, where a packet costs more than on loopback. **They are back:** on 64 real machines they cut the packets for an event from 14.5 to 13.9, and from 15.2 to 14.2 with uneven depots, in single runs. A larger cluster has quieter connections, and should gain more. |
| huge pages | Deleted. [Their first measurement](cpu-per-event.md), 3%, was within the noise too. **That was wrong, and they are back:** both trials ran where a node mostly sleeps. At full speed, on four 8-core virtual machines, a node took 29.9, 31.6, 23.2 and 22.8 µs an event without them, and 19.5, 29.9, 20.5 and 19.8 with them. |
| one malloc arena | Deleted. Releases are built without cgo, which also takes about 10 MiB less. A long run with cgo and a full block cache may [still show the growth](node-memory.md) that it prevented. |

The commit `eee0c7a` deletes those three.
