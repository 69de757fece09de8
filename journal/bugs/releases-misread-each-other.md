# Nodes of `160ee38` let newer ones in, and misread them

**Found by** a tester of the operator's tools, and at the same time by reading the changes since that release. In a rolling upgrade the handshake passed, each node refused or misread the other's messages, and no shard served with three of five upgraded.

**Cause.** Work that had not landed changed the peers' messages and left the format at 2, which was right while 2 had not been released.

**Fix.** The format is 3, so the two refuse each other by name, and `160ee38` refuses a directory that has been opened. The changelog has the steps. The fixture of `160ee38`, which that work had replaced, is back.

**Cost.** This upgrade stops all nodes, as the last one did.

**Test.** CI now builds both releases from the repository's history, and runs `TestReleasesDoNotMix` and `TestUpgradeUnderLoad` against each. They were not run against `160ee38` without the fix.
The tester's script holds.
