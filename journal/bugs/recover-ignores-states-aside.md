# A recover ignored the states that were aside

**Found** by a tester who followed up the journal's admissions.

**How it showed.** One of three nodes returned with its whole disk, and the other two lost theirs 2 s later. After `rove recover`, its keys had lost their past, and their triggers were `missing_event`.

**Cause.** The node had set its tables aside, and a handover carried only headers and verdicts.

**Fix.** From format 5 on, an offer has the states too. A leader that lacks a monitor marks it and goes on from that state, as it would from any disk that may be out of date.

**What is left.** Rows and pieces are not offered, so a long key still starts over. So does one with an open instance or a waiting event. We weighed taking those on paper: its deadline has usually passed, so it would give `overdue` at once, and the verdict that was published for it would be turned away when another disk offers it.

**Cost.** A handover reads each monitor twice, and sends its state. At first a key with 5,000 verdicts brought its state too, and the leader read 19 MB for 1.5 MB of offers, which `TestALongKeyIsHandedOverWithoutReadingItsVerdictsForEachOffer` caught. Sending the state only once did not help. So a key whose verdicts take several offers still starts over.

**Test.** `TestARecoverUsesTheStatesThatAReturnedDiskHasSetAside`.
