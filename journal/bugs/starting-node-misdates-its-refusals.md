# A starting node misdated the answers that it had refused

**Found** by a tester of the fixes to deadlines, in two forms. A node that started on an empty disk while all others were down let 50 to 60 of 60 late answers pass. One that restarted on its own disk, and reached its working peers 3 s later, made all 50 timely answers `overdue`.

**Cause.** Once it has a view, a node dates its refusals by taking their age off cluster time. That is right only as far back as cluster time has run. The node went by its own clock's standstills, but it can't tell an outage from a cut, and with an empty disk it recorded none.

**Fix.** Control messages say since when cluster time has run without a break. A starting node takes that from a working node whose time it has. If it has heard none, it goes by its own last break, and time in which it heard nobody is one. No refusal is dated earlier (`control/clock.go`).

**Cost.** About 9 bytes in each control message. Earlier releases don't send it, so among them a refusal is dated back only to when the node first heard one.

**Tests.** `TestAStartingNodeDatesNoRefusalBackThroughAnOutage` and `TestAStartingNodeDatesARefusalBackWhileTheOthersWorked`.
