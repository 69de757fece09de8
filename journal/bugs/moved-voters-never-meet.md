# Voters that were no seeds never met at new addresses

**Found** by a tester of the operator's tools. A backup of seven nodes was restored at new addresses, after two seeds had lost their votes in ordinary outages. No leader was ever elected.

**Cause.** A restarted voter asks the addresses in its view, the seeds, and those that have asked it. Two voters that are no seeds therefore never learned of each other.

**Fix** (`control/rejoin.go`). Every node, whether or not it votes, remembers the last ten addresses that asked for its disk, and names them in its answers.

**Test.** `TestVotersThatAreNoSeedsFindEachOtherAtNewAddresses` has none, one and two voters among the seeds, and had no leader after a minute without the fix.
