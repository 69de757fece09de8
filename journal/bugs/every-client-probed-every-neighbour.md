# Every Go client probed every neighbour

**Found by** the benchmark of one machine, run beside the last release. When a node was killed, paused or cut off, `rove load` used up to 30 cores, and verdicts took seconds.

**Cause.** With no drainer for its directory, each client that reached a node searched for dead neighbours by connecting to every ring's socket. A fault makes many clients reach a node anew, and the load has about a thousand, so the cost was quadratic.

**Fix.** Clients of one user, address and token take turns: about one searches in each 250 ms. A client that finds the interval taken tries once more in the next, so a search always begins after it has reached its node.
A turn is a read lock on one byte of the directory, and each interval has its own byte. A `flock` on the directory would not do: a node holds one on its own directory, and a paused holder would stop all searches. A lock file would stay behind.

The slowest verdict in ms, in three runs of `bench/onemachine --short --duration 6s`. Other programs used 4 to 23 of the machine's cores during the runs with the fix.

| fault | 5a0151f3 | before | with the fix |
|---|---|---|---|
| kill | 119, 157, 123 | 4,084, 7,033, 6,177 | 52, 200, 132 |
| pause | 349, 269, 241 | 8,200, 5,075, 5,407 | 334, 271, 216 |
| cut | 369, 340, 340 | 6,828, 9,454, 7,275 | 83, 462, 63 |

In the load's profile of a cut, the search fell from 18.2 to 1.8 CPU seconds.

That left two holes. The client whose turn it is may end during its search, and any local user can take the locks.
So a client that misses its turn still searches, after a random time of up to a second for each neighbour. A crowd then adds one search a second, and no client relies on another.

## The pumps

Python, Node.js and Java probed every neighbour after each dial, and all of them did whenever one died. Node.js and Java can't lock a directory.

**Fix.** A pump searches only when its node asks, and before it exits. Its `open` names its user and directory. The node owes each such neighbourhood a search after any of its lines has opened or ended.
It asks the newest line, and the next if that ends or does not answer within a second. It then rests 10 ms for each line, so searches take the same share of a machine however many pumps it has.
The logic exists once, in `spool/agent/searches.go`. Python also probes with a socket of the wrong type, whose error tells life from death and wakes nobody.

These are the CPU seconds of one process that makes so many clients, each of which emits one event with no drainer. The versions ran in turn, three times each, on a very busy machine.

| clients | | Python | Node.js | Java |
|---|---|---|---|---|
| 50 | before | 1.33, 1.31, 1.05 | 0.87, 0.89, 0.90 | 3.7, 3.6, 3.5 |
| | after | 0.68, 0.61, 0.66 | 0.49, 0.43, 0.44 | 1.7, 1.8, 1.8 |
| 150 | before | 5.6, 3.9, 5.4 | 2.4, 1.9, 2.3 | 23.5, 18.2, 18.6 |
| | after | 1.8, 1.9, 2.1 | 0.87, 0.77, 0.76 | 5.0, 4.2, 4.5 |

A rest of 1 ms for each line gained Java nothing, since a probe there starts two threads in the neighbour: 100 clients took 10 s either way.

| other option | why it lost |
|---|---|
| Each writer probes only up to the next living name. | That one may be idle or paused, and a new start would leave a dead ring alone. |
| A file that notes the last search. | It stays behind. |

**What stays.** A pump still probes all its neighbours once as it exits, since it may be the last. Go's clients use streams and not lines, so they keep their turns.

**Tests.** `TestClientsOfADirectoryShareTheirSearches` counts 500 searches for 500 clients without the turns. The others are `TestAClientSearchesThoughOthersHoldEveryTurn`, `TestEachChangeOfANeighbourhoodIsFollowedByASearchAndFewAreMade` and `TestAnIdlePumpDeliversWhatItsNeighboursKillHasLeft`.
