# A recover ignored the states that were aside

**Found** by a tester who followed up the journal's admissions.

**How it showed.** One of three nodes returned with its whole disk, and the other two lost theirs 2 s later. After `rove recover`, its keys had lost their past, and their triggers were `missing_event`.

**Cause.** The node had set its tables aside, and a handover carried only headers and verdicts.

**Fix.** From format 5 on, an offer has the states too. A leader that lacks a monitor marks it and goes on from that state, as it would from any disk that may be out of date.

**What that left.** Rows and pieces were not offered, so a long key still started over. So did one with an open instance or a waiting event. We weighed taking those on paper: its deadline has usually passed, so it would give `overdue` at once, and the verdict that was published for it would be turned away when another disk offers it.

**Cost.** A handover reads each monitor twice, and sends its state. At first a key with 5,000 verdicts brought its state too, and the leader read 19 MB for 1.5 MB of offers, which `TestALongKeyIsHandedOverWithoutReadingItsVerdictsForEachOffer` caught. Sending the state only once did not help. So a key whose verdicts took several offers still started over.

**Second fix (leads-6, J39).** A monitor that the leader lacks always starts over, and then takes the first state that is offered while it has had no event. That one path covers a key that a witness names first, and one with many verdicts, whose state now comes last.
The offer has the state's pieces and rows too. States with open instances are taken, and the shard's timeouts then wait until no offer has come for 5 s. So a verdict that any returned disk has comes before the `overdue` that would displace it.
A disk that returns later can still find its instance judged, as after any reset. Ending such instances with no verdict was weighed on paper, and would hide those that were never answered.

**A wrong guess.** We took the header's flag to say whether a monitor has pieces, as the first fix had. It leaves out those with digests. A key of 300 events got its state without them, and lost it at the first repeated event, which a new test showed.

**Still open.** Past 2,048 pieces and rows, or 4 MiB, a key starts over, and is marked. Several offers for one state were weighed on paper and not built: their rows could mix with another disk's, or with those of the key's next events.

**Tests.** Those in `aside_states_test.go`. `TestARecoverUsesAStateAsideHoweverLargeItsPiecesAre` is expected to fail.
