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

**What stays.** The pumps of Python, Node.js and Java still probe every neighbour after each dial and at each `look`. That cost was not measured. If the client whose turn it is ends during its search, a dead ring waits until another reaches a node.

**Test.** `TestClientsOfADirectoryShareTheirSearches` counts 500 searches for 500 clients without the fix.
