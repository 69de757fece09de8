# The quorum protocol on equal machines

The figures for 48 machines are in [the manual](../docs/operating/many-machines.md). This entry says how they and the first on 400 came about, and what went wrong.

## 48 machines

These ran at `dea636f`, and the long lossy run at `6ff64f2`. They came before the relays' last change and before the fair queue's last fixes.
Two well nodes were once named as having slow disks. Whether their hosts' disks really were slow is not known.

## 400 machines

The figures of that time were these. Each is the p99 in ms of one run on 400 machines, and spans 16 load machines. [Later runs](four-hundred-and-nine-hundred.md) have replaced them in the manual.

| events/s | `fd5eef8` | the quorum protocol |
|---|---|---|
| 33,000 | 90 to 173 | 51 to 81, and 170 at one load machine |
| 33,000, with ten slow disks | 265 to 397 | 47 to 135, and 225 at that one |
| 50,000, two runs | 259 to 419 | 73 to 102; 130 to 707 |
| 66,000 | 484 to 672 | 338 to 700 at twelve, and 11,000 to 18,000 at four |
| 70,000 | 2,300 to 5,800 | 285 to 476 |
| 70,000, even depots | 292 to 453 | 612 to 1,225, and five load machines did not finish |
| 100,000 | 570 to 5,600 | 3,600 to 6,800 |
| 100,000, even depots | 143 to 289 | past capacity, which was about 88,000 events/s |

| step | result |
|---|---|
| All nodes of two clusters started at once | Neither `fd5eef8` nor the new code formed. Starts spread over 30 to 40 s worked. |
| 100,000 and 33,000 events/s, with a build from before `e070c1d` and `d844018` | Neither run finished. The nodes acknowledged about ten times the events that existed, so clients were sending them again and again. With those two commits, and `--window 2048` while populating, that did not recur. Which of the three mattered was not isolated. |
| `5c0a6af`, 50,000/s | A p99 of 73 to 102 ms, against 259 to 419. |
| The same, 100,000/s with even depots | A p99 of 10 s, where `fd5eef8` had 0.15 to 0.29. Nearly every node had taken relays: 2 forwarded frames an event, and 8 frames in all against 5. |
| Only an outstanding node may take relays | Forwarded frames fell to 0.004 an event at that load, and to 0.002 at 70,000/s. The cluster was still past its capacity. |
| No relays at all, 100,000/s even | 88,000 events/s were carried, with 5.9 frames an event. So relays were not the whole cause. |
| No relays at all, 50,000/s uneven | 179 to 908 ms, against 130 to 707 with them just before. Relays stay. |

The rows for 33,000 and 66,000 events/s are from `661806b`, before it was rebased. The first run at 50,000 and the one at 100,000 with uneven depots are from `5c0a6af`. The others had the relays' new
condition in a first form, and shared their machines with two idle clusters. Some of those overlapped with the late load machines of the run before.

### Relays among equals

A node counted as strained once its iterations were long, from 2,000 frames a second. On starved machines that is every node. Polling then adds up to 4,000 frames a second, which strains the relays in turn.
The simulator had not shown it: with costly packets its nodes batched so much that they stayed under 2,000. A node now compares its frames with its own commits as a home, which follow the cluster's mean load.
A first form also forbade the grid, and failed its test. The grid is therefore allowed from 500 commits a second.

### My wrong guesses

- I took the relays for the whole cause of the collapse. Without them the cluster still carried about an eighth less than `fd5eef8`. Under saturation, 0.2 to 0.5 entries an event go to spares, against 0.05 in
  calm, and as few as a fifth of hops are direct. So hedging still feeds on an overload that hits machines unevenly. That is the first thing to mend.
- The control group's leader is itself named slow on one core, hands over, and the next leader is named in turn, about every 31 s. Each then loses its seats. I kept a large cluster's leader when only its process was slow.
  The lead then stayed put, but the one comparable run was worse, so I took the change back. It is in the history as "Keep a large cluster's leader when only its process is slow".

### The waits of 20 s

In three runs, three to five of the 16 load machines had acknowledgements that took about 20 s, or did not finish. Where I looked, over 1% of their events waited, were sent again about once a second, and
were all answered within a second, 9 to 11 s after the load had ended. The workload has four parcels with 5,000 events each, written from ever new machines, and each belongs to one load machine. That fits the count, so
I suspect that a key with hundreds of writers stops making progress once its hosts' waits run out. It was not reproduced. Two starved runs of an aged five-node cluster also waited 11 and 19 s.
[A later entry](crowds-of-waiting-hosts.md) found a stall that fits, and that needs no such key.

### Not run

The burst with a kill, one machine's capacity, full speed on 25 and 100 machines, and 900 machines were not run. The bare round trip was not taken on the 400.

## The outside check on 36 machines

The machines had one core, in three zones. The recorder and its judge were written from the manual alone, and sent through HTTP and both libraries.
Throughout, one disk did 40 operations a second, one machine's packets were 40 ms late, one lost 5%, and two clocks were set two hours ahead and a day behind.

| commit | further faults | result |
|---|---|---|
| `c726e71`, 216,000 events | five power cuts of single machines, three of them together; a pause; an old disk; an empty disk; one zone cut off for 45 s | Every promise that it judges held. 292 of 83,777 calls of `Emit` took over 1 ms. |
| `475cde6`, 110,000 events | a pause; an old disk; one zone cut off for 35 s; a power cut of one zone, and then of all machines | No verdict was wrong, missing or doubled. 78 of 45,604 calls of `Emit` took over 1 ms. One check failed, as follows. |

In the second run I had put the old disk back without a sync, so the last power cut emptied its `FORMAT` file. That node refused to start, and said why.
The final tour of a monitor over the nodes then lacked one lookup. The recorder asks any node, so it probably asked that one; the hops before and after were 29 and 31.
