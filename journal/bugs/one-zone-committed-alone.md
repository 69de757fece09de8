# One zone committed alone

**Found** by a tester of the core on real nodes. Four holders were in the zones a, a, b and c. First b and then c was cut off. Zone a went on acknowledging and publishing, and after its loss 200 of 200 published violations were gone, though no other machine had stopped.

**Cause.** Only the placement knew of zones. It keeps a quorum out of one zone while another has a working node, and had no answer when none has.

**Fix.** In a cluster with three zones, a shard's leader counts a quorum only if it spans two, and sends to a spare of another zone if it must. `Serves` agrees, so the status names the cause. `rove recover` lets the one zone go on, until a holder of another works. See [the options](../zones-bind-commits.md).

**Cost.** With two of three zones down, events wait where they used to be taken. It begins with format 7.

**Tests.** `TestOneZoneCommitsNothingByItself` and `TestZonesThatAreCutOffInTurnLoseNothing`.
