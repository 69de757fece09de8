# A long key waited for a copy of its rows

**Found** by a tester of the fixes to long keys and full disks, on real nodes.

**How it showed.** A key of 1.5 million sources stopped for 5.5 s when a holder was killed or restarted as planned.

**Cause.** [A hop needs its rows on two disks](hop-leaves-rows-on-one-disk.md), and only the holders had them, so they were copied first.

**Fix.** The witness, which had their headers, keeps their bytes too. A flag in a row's header says so, and one row says that it has all of a key's. While it is present, a home logs only the state and its pieces for a missing holder (`shard/rows.go`).

**Rejected,** on paper. To count the absent holder's disk would bring the loss back if it never returns. A faster copy would still grow with the key's age.

**Cost.** Rows take a third disk, where the witness had about three quarters of their size already. The figures in storage.md were raised by estimate. This begins with format 5. A key that was cut before goes on waiting for copies until it next sheds, within a quarter of `--retain`, which writes its rows again.

**Tests.** `TestAKeyWithManyRowsWaitsForNoCopyOfThem` and `TestTheWitnessGetsTheRowsOfAnEarlierFormat`. Each random run compares the witness's rows with the home's.

`TestALostStateGivesNoExpiredVerdictAgain` then lost no state, since the witness's log had the last one whole and only the rows had been missing. It now sends two more events before the loss.
