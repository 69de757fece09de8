# A verdict seemed to be published from two disks just as a third holder returned

**Found** by the simulator's random plots, in seed 9804224. The checker was wrong, and the system kept its promise.

**How it showed.** One of three holders, a spare, was down for half a second. All nodes lost power while it caught up, and after their start the ledger said that verdicts were published from two disks.

**Cause.** The spare had written entries 181 to 282 and not yet synced them, and the power cut left them on its disk, as it may. So the verdicts were on three disks.
When a process started, the ledger entered its tables and the entries that it had yet to apply. A spare has no tables, so the verdicts in its applied entries were left out.
A real node syncs the log that it replays, before it answers for it.

**Wrong guess.** The first of those verdicts was synced 1 ms after the spare was up again, so we thought that an entry had kept the quorum of a pair. But verdicts from 0.3 s later failed too, and the home had rightly withheld them all.

**Fix.** The ledger also enters the verdicts in the applied entries of the log that a process starts with. What it asks of a published verdict is unchanged.

**Tests.** `TestTheLedgerCountsTheLogThatASpareStartsWith` is scripted, and `TestAVerdictFromJustAsAThirdHolderReturnsIsOnThreeDisks` has the seed. Both failed before.
