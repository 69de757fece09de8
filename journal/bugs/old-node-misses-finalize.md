# A node of `4e200e32` that missed `finalize` went on under its old view

**Found** by a tester of the operator's tools, beside an imitation of the next release.

It stayed ready and acknowledged triggers, which a rule that had since been put never judged. Three empty seeds of that release also founded a second cluster beside the living one.

**Cause.** Only the control group's messages name a format, and that release accepts the peer versions 4 and 5.

**Fix.** That release can't change, so the new one shuts it out. Once its disk has format 5, a node closes and refuses links of version 4. It also adds 100 to its own version, which the old release refuses, so that one names the cause and founds nothing. Announcing the active format plus one was considered, but the next release could then not tell this one from its own unfinalized nodes.

**Found on the way.** With an imitation of the next release, the new test showed that an empty node of this one could not join a cluster of that one. It sends in format 4 until it has a view, and that was refused. The handshake alone now decides which releases talk.

**Tests.** `TestAFinalizedUpgradeShutsOutOnlyTheOlderRelease`, and `TestFinalizingShutsOutAnOlderNodeThatMissedIt` with the released binary.
