# A node could delete a store whose cluster did have rules

**Found by** the audit's scenario `strangers`, in CI, after [the fix for second clusters](second-cluster-stays.md). A node that was started on another cluster's disk deleted that store and joined, where it should have refused.

**A wrong guess.** The other cluster had never had rules, and such a node is now meant to yield. So the scenario seemed to be out of date, and its other cluster was given rules. It still failed.

**Cause.** A node saves a committed view up to a second late. So for that second its disk shows no rules, while it may already store acknowledged events. The yielding took such a disk for an empty one, and deleted it.

**Fix.** The view with the first rules is saved at once. And a store that is given up is kept, as `store.discarded`. The scenario keeps its rules, since without them yielding is right.

**Test.** `TestRulesAreSavedAtOnce` had nodes working with rules that their disks lacked without the fix.
