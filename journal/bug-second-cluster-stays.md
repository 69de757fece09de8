# A second cluster stayed after the cut had healed

**Found** by a tester of the core (core-7). The founders came back empty 3 s before their uplink, founded a cluster, and stayed in it. A restarted node of the first cluster then refused to run.

**Cause.** Empty seeds that hear nobody see what they saw at the first start, so no wait is long enough. And a cluster that had committed anything never yielded.

**Fix.** A cluster that has never had rules has acknowledged no event. Its nodes empty their stores and start again once they hear a node that has a leader and rules.
A node with rules gives seeds without any five seconds to do so, before it takes them for a mistake.

**Still open.** A second cluster that is given rules during the cut may have data, and stays (`TestSecondClusterThatWasGivenRulesYields`, expected to fail). Only a one-time flag for founding would prevent it.

**Tests.** `TestSecondClusterYieldsOnceTheCutHeals`, where the restarted node stopped without the fix, and `TestClusterWithoutRulesGivesNoSureAnswerAndYields` on real nodes.
The tester's script now finds 0 of 3 founders in a second cluster.
