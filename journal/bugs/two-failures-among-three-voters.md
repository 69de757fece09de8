# Two failures among three voters need an operator

**Recorded** by the project (R25). It has four parts. None was changed, since for each there is a second history that looks the same to the nodes, and in which going on gives wrong answers.

- **Two of three voters are silent.** They may be running behind a cut, with a leader that stores rules and moves shards. If the third went on too, there would be two clusters. Four voters outlive no more than three do.
- **Two come back empty.** The advice was that they are not silent, and say that they are empty. But the survivor may have been cut off while the two acknowledged new rules, or gave their votes to new nodes.
  It has seen just the same as if they had died at once. Going on would take back confirmed rules with no word, or found a second group. An operator may also still have the disks.
- **One restarts while another is silent.** The restarted one may have an old disk, which the cluster promises to bear. A change that only those two had would then be lost. Nothing on a disk shows that it is the newest.
- **Zones of three, one and one machines.** Five nodes promise to outlive any two, so the large zone must go on without the other two. To outlive that zone, those two would have to go on without it. In a cut between them both would.

The promises now give these limits with their reasons. `rove recover` is the operator's word that the other history is not the true one.

**Tests.** No fix was tried in code. `TestTwoEmptyVotersMayHavePassedTheirVotesOn` runs the second history of the part that looked most hopeful: the survivor sees two voters come back empty, while the group lives on among three nodes that it has never heard of.
`TestTheLastOfThreeVotersWaitsForAnOperator` and `TestZonesOfThreeOneAndOneWaitForAnOperatorWithoutTheLargest` show what holds: no answer, the advice to recover, and a whole or marked key after that.
`rove status` [now warns](status-0-without-a-zone.md) of such zones beforehand.
