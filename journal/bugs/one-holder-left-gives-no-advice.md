# With one node left that holds shards, nothing said what was needed

**Found by** a tester of the records of requests.

**How it showed.** Three nodes held shards, and three had `--no-shards`. Two of the first were killed. The control group went on, but 23 s later all shards answered 503, and no lost monitor had its `state_lost`.
`rove status` said only that shards were not serving.

**Cause.** A commit needs two acceptors, and a node with `--no-shards` is never one.

**Why the wait stays.** An acknowledged event and a published verdict are promised to be on two machines, and `state_lost` is a verdict. Only one running machine may store either.
To go on, a system must break that promise, or store shards on machines whose operator has ruled that out. [The promises](../../docs/concepts/promises.md#what-is-not-promised) now list this limit with its reason.

**Fix.** `rove status` and `/v1/cluster` say that a commit needs a second node with shards, and name both ways to get one. With no leader they don't, since no new node could join.

**Cost.** None.

**Test.** `TestAClusterWithOneRunningHolderAsksForASecond` fails without the advice.

**Rerun.** We followed the advice on real processes. With one of the two back, the key was live after 0.2 s. With a new, empty node, it was marked after 2.2 s. Both clusters then took events, with no `rove recover`.
