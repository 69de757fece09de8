# An archiver missed what followed a restore

**Found by** a tester of the archive. When copies of the disks were put back to before a node had joined, the archiver stored nothing more, with no gap and no word in its log. After any restore, it missed the puts whose versions had come before, so `rove check` used the rules that the restore had undone.

**Cause.** It knew a restore only by the cluster's new identity, which `rove recover --restored` on running nodes does not draw. It took a roster with fewer nodes for that of a node that is behind. And it went on from the lower of two versions of the rules, when the cluster had already given that one again.

**Fix.** The roster has the tag that a cluster draws at each loss of rules. A new tag or identity is a gap, after which all changes are read again, and those that are later than the last one in the files are written. Until someone declares the restore, the archiver says what it waits for.

**Test.** `TestAnArchiveGoesOnAfterARestore` failed without the fix. On real nodes, the archive now has all 180 events that follow the restore, where it had none.
