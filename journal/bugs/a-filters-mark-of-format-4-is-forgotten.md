# A long key forgot a drop filter's mark of format 4

**Found** by the developer who made such marks last in format 5.

**How it showed.** A filter marked a long key before `rove upgrade finalize`. Once that verdict and the filter had expired, a `never` rule could miss a match with no mark.

**Cause.** A state of format 4 has no flag for a suspicion, so only the verdict told of it.

**Fix.** The home knows that verdict by its message, which is the same in every release, and tells the monitor when it expires (`Monitor.KeepSuspicion`). The reason alone would not do, since a dropped event that was named may have arrived after all. In format 5 the monitor raises the flag. In format 4 it gives the next mark at once, which does not keep an idle key alive.

**Cost.** Until the upgrade is final, such a key gets one `*` in each retention. A mark that a node of `4e200e32` sheds is still forgotten.

**Tests.** `TestAFiltersMarkOfFormat4OutlastsItsVerdict` failed without the fix. It now runs in the simulator, since a monitor alone has no verdicts to read. `TestAFiltersMarkOfFormat4KeepsNoIdleKeyAlive` guards expiry.
