# A restart during a reset stranded shards

**Found** by a tester of the operator's tools (operator-7). One node was killed and started again just as a declared restore reset the shards, and most of them never served.

**Cause.** A reset makes up a past epoch with a quorum of 1, so that the home hears every member. One restarted member then made the evidence lacking for ever.

**Fix.** Work that was taken in before this fix already excused members that fail during a reset. It still needed an operator if the home lost its disk, since the others had dropped their tables.
A restore now makes up no such epoch at all. After `rove recover`, a home that restarts before it has started its log has the disks compared again (`placement/reset.go`).

**Cost.** None.

**Tests.** `TestFailureDuringARecoverLosesNoOtherCopy`, whose case of a home that loses its disk waited in vain for a minute without the fix.
`TestFailureDuringAResetNeedsNoSecondOperator` no longer allows a second operator in any case. The tester's script now serves after each of its three restores.
