# A second cluster stayed after the cut had healed

**Found** by a tester of the core (core-7). The founders came back empty 3 s before their uplink, founded a cluster, and stayed in it. A restarted node of the first cluster then refused to run.

**Cause.** Empty seeds that hear nobody see what they saw at the first start, so no wait is long enough. And a cluster that had committed anything never yielded.

**Fix.** A cluster that has never had rules has acknowledged no event. Its nodes empty their stores and start again once they hear a node that has a leader and rules.
A node with rules gives seeds without any five seconds to do so, before it takes them for a mistake.

**A second cluster with rules** may have data, and stays. Each of the two went on giving sure answers about keys whose events the other had, and nothing told the operator.
Now the view records a digest of the seeds, and two clusters with the same digest, a leader and rules each declare a restore once they hear each other. So every key is marked, a node logs an error, and `rove status` exits 1.

Making the younger one yield was not chosen. It would give up acknowledged events by itself, and the older one may be a dead cluster whose disks were started by mistake.
The digest is recorded only while all seeds are members, so one node with another cluster's seeds marks nothing. What either side answered during the cut stays, since neither could know of the other.

**Tests.** `TestTwoClustersOfTheSameSeedsMarkTheirKeys` takes the place of a test that expected the second cluster to yield.
`TestSecondClusterYieldsOnceTheCutHeals`, where the restarted node stopped without the fix, and `TestClusterWithoutRulesGivesNoSureAnswerAndYields` on real nodes.
The tester's script now finds 0 of 3 founders in a second cluster.
