# A lost ring was forgotten before its mark

**Found by** a tester of the promises, and a tester of the rings.

**How it showed.** Programs died with their rings, and got no `*` verdict.

| history | cause |
|---|---|
| Their node restarts while holders are paused: up to 23 of 60 | A name left all disks when it was given up, and its notice was retried only in memory. |
| A power cut, after which one disk is empty: 20 of 20 | Heirs kept names only in memory. |
| A zone with three nodes in a row is lost | The heirs were the next two ids. |
| The node is lost within a second of the program's start | Names were deposited twice a second. |

**Fix.** [A name is on two disks from its first acknowledgement until its verdict is stored](../a-sender-is-never-forgotten.md), and heirs are in other zones.

**Cost.** A new name is synced on three disks. The verdict comes a round later, since the lost span must have spread first.

**Tests.** `TestASendersLossIsStoredThoughItsNodeRestartsFirst`, `TestTheLossOfAZoneHidesNoSender`, `TestASenderIsKnownElsewhereFromItsFirstAcknowledgement`, `TestAStreamAcknowledgesNothingUntilItsNameIsSafe` and `TestRandomFaultsForgetNoSender`.
