# A successor gave its zone half of the votes

**Found** by a tester of the core on real nodes. A voter got SIGTERM, and its successor in the same zone was added first. That zone then had three of six votes, and its loss left no leader.

**Cause.** Only a silent voter among five was replaced by joint consensus. One that was leaving or outranked, and any among three, was added to first.

**Fix.** From format 6 on, every replacement is joint, so the two share one vote. Nodes of the last release already follow such a change.

**Tests.** `TestTheGroupOutlivesAZoneThatGoesWhileItsVoterLeaves`, and the shapes `replacement_of_three` and `replacement_of_three_restarts` of the voters' model.
