# Three regions

**Problem.** One cluster may span three regions, with round trips of 70, 110 and 150 ms. Before the beat, the simulator gave it a calm p99 of 606 ms, and a slowest verdict of 2.8 s when a region went.
Those became the goals, with default settings and nothing lost. Nobody had cut a region off among real processes.

**Result.** Nothing was lost, and both times were missed, by `5a0151f3` too. The runs found two faults, which are fixed.

## Method

```sh
go run ./bench/onemachine --binary new/rove --binary old/rove --runs 3 regions
```

Nine unchanged nodes run behind proxies that delay their bytes from the start. Region 2 is the middle one: 70 ms from region 1, and 110 from region 3.
The load of `rove load` sends 3,000 events a second through the Go library, evenly, and a parcel lives for 6 s. Parcels move among all machines, and one subscriber reads all verdicts.
After 6 s a region is cut off for 14 s. It gets no events, so the figures leave out how senders find another node.

The nodes, the proxies and the load shared three virtual AMD EPYC cores. The machine's load average was 37 to 129 on 32 cores, and up to 11% of their time was stolen.
Other programs took at most 0.1 core of those three, and the load's own lateness had a p99 of 2 to 9 ms.

No run had a wrong, missing, doubled or inconclusive verdict, or an unacknowledged event. Fifty of the runs had 510,750 verdicts.

## Real processes

The builds took turns. Times are in ms, and a star marks a run that lost the control group's leader.

| | goal | `4ac51421` | `5a0151f3` |
|---|---|---|---|
| calm, median | | 334, 344, 336 | 302, 301, 294 |
| calm, p99 | 606 | **702, 710, 718** | **689, 689, 666** |
| calm, slowest | | 959, 953, 930 | 944, 916, 913 |
| region 1 lost, p99 | | 1,448\*, 1,257, 1,271 | 1,583, 1,347, 1,230\* |
| region 1 lost, slowest | 2,800 | 2,404\*, 2,720, **2,853** | 2,583, **2,816**, 2,574\* |
| region 2 lost, p99 | | 2,867\*, 3,748, 3,332\* | 5,632\*, 2,570, 4,706\* |
| region 2 lost, slowest | 2,800 | **5,255\*, 5,005, 4,919\*** | **7,475\*, 3,389, 6,644\*** |
| region 3 lost, p99 | | 735, 854, 777 | 1,217, 946, 1,096 |
| region 3 lost, slowest | 2,800 | 1,181, 1,868, 1,276 | 2,486, 1,677, 2,277 |

The leader was never in region 3. Eighteen nodes of `4ac51421`, once each, had a calm p99 of 732, and slowest verdicts of 2,816, 3,099\* and 1,702.

The first trial cut 200 ms after the calm part, as the other scenarios do, and reported a calm p99 of 1,431. Verdicts that were under way had met the cut, so it now comes a second later.
That trial's other figures were a calm p99 of 713, and a slowest verdict of 2,497\* without region 1.

## Clients kept a beat that had ended

The median and the 90th percentile were 30 to 40 ms later than those of `5a0151f3`. With `--beat=0`, a raw stream or posts, most of that was gone, so it took the library and the beat together.

A node has a beat until it has found the others distant, which takes some seconds. It then stopped sending Beat frames, and a stream that was open kept the last period for good.
Now the frame goes out with a period of 0. `TestAClientHearsOfEveryPeriodAndOfTheBeatsEnd` failed before.

| calm, ms | median | p90 | p99 |
|---|---|---|---|
| `4aaa3db3` | 326, 327, 324 | 505, 503, 506 | 705, 701, 750 |
| the same with the fix, in turns | 313, 317, 316 | 482, 478, 479 | 678, 689, 705 |
| `5a0151f3`, from above | 302, 301, 294 | 480, 475, 479 | 689, 689, 666 |
| `4ac51421` with `--beat=0` | 319, 308 | 490, 481 | 697, 707 |
| `4ac51421` by a raw stream | 302, 318 | 479, 476 | 701, 702 |
| `4ac51421` by posts | 323, 318 | 483, 485 | 706, 681 |

**The p99 misses 606 ms with no beat too.** That figure is four of the longest round trips and 6 ms, and times cluster at such sums. The simulator's 98th percentile is 601 ms and its 99.5th is 651, and 5 ms more on each round trip make its p99 629.
On real processes 3 to 4% of verdicts took over 606 ms, and the 97th percentile was about 617. We did not trace why more of them need a further leg there.
We guessed at the subscriber's place, but in the middle region it saw a p99 of 737 and 718. The library's repeats to a second node are not the cause either, since a raw stream has none.

## Two regions take each other for near

Without region 2, verdicts recovered within 4 s, and slowed again a few seconds later. In the last five seconds, the six runs carried only 2,220 to 2,700 events a second.
We first suspected the repair, but no bytes were being copied. The metrics showed events held for the beat, and ever fewer monitors in flight.

`Control.RoundTrip` is the leader's distance to a majority of the voters. Once the lost votes have moved, three of five can be in the leader's region, and it falls to nothing.
Hosts then take every commit of 300 ms for a queue and cut their limits, and the beat comes on. The simulator's scenario had ended 6 s after the cut, which is too soon.

The leader now also measures the distance to the nearest other zone's holders, which every commit must cover. Elections keep the voters' distance.
At first it did so at any distance, and that is the second build in the table. One of the four cases of `TestACutThatSpreadsOverAZoneDelaysNoVerdictByASecond` then ended with only 22 of the zone's 40 nodes called down, which we did not trace.
The distance now counts only from 10 ms on, so a cluster in one region sends the same bytes as before.

| region 2 lost | slowest, ms | events/s in the last 5 s |
|---|---|---|
| `4ac51421` | 5,255, 5,005, 4,919, 4,452 | 2,542, 2,300, 2,299 |
| `85a45730` with the fix | 3,494, 2,693, 3,584\*, 3,195\*, 2,908, 2,867 | 3,015 to 3,024 |
| `d05c9de5`, with both fixes | 2,728\*, 2,959, 2,601 | 3,012 to 3,014 in the whole run |

The first row's last run and the second's first kept no series. Four of the runs with the fix ended with three voters in the leader's region. With the fix, one run each had a calm p99 of 705, and slowest verdicts of 2,877 and 1,815 without regions 1 and 3.
What is left is the takeover itself, in the first 4 s, and it still misses 2.8 s in six runs of nine.

`TestTwoRegionsThatLoseTheThirdStillCountAsDistant` failed before, for two of the three regions.

## The simulator

These runs of `85a45730` checked every verdict. All but those of `bench/model` used the driver that had given the goals, which is not in the repository.
In it nine parcels in ten stay in one region, and each region has a subscriber, so its load is kinder than the real one.

| three regions, 3,000 events/s | calm p99, ms | slowest without region 1, 2 and 3 |
|---|---|---|
| 18 nodes, as for the goals | 606 | 2,316, 2,714, 2,100 |
| 9 nodes, for 25 s after the cut | 607 | 2,921 without region 2 |
| `bench/model -nodes 9 -zones 3 -apart 70ms -round-trip 1ms -rate 3000 -life 6s -for 15s -skew 0`, three seeds | 606, 608, 611 | |

The same driver cut one zone of a single region off among 1,000 nodes, at 33,000 events a second. The goal is no verdict over 1 s. Each row is one seed, for 6 s after the cut began, with no return.

| the cut | the leader is in the zone | calm p99, ms | p99 after | slowest |
|---|---|---|---|---|
| at once | yes | 49 | 54 | 84 |
| spreads for 5 s | no | 49 | 56 | 368 |
| spreads for 5 s | yes | 49 | 59 | 527 |

`bench/model -nodes 1000 -rate 33000 -packet 30us -round-trip 1ms -life 1s -skew 0 -for 7s -zone-loss 20s -zone-leads` also charges for views and bytes. Its worst second had a p99 of 78 ms.
