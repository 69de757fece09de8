# Voters that restarted beside a cut link never voted again

**Found** by a tester of copies and links. Two of three nodes talked through the third, and were then killed and started. No event was acknowledged while the link stayed cut, and the status advised `rove recover`.

**Cause.** A restarted voter needs the others' disks, and asked for them directly. Detours need a view, and only a node that heard a leader offered to pass messages on.

**Fix.** After a second without an answer, it also asks through those that do answer, each in its turn. It uses the errands that were already there, so nodes of format 4 pass them on too.

**Cost.** While a voter is really gone, each question to it is sent twice.

**Test.** `TestVotersThatRestartBesideACutLinkFindEachOther` cuts a link in one direction or both, and restarts its ends with any number of the others. It failed in all 18 seeds that have three nodes.
