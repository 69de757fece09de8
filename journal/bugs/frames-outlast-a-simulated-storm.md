# The simulator checked a cluster that was still overloaded

**Found** by random runs, in seed 5005860. A deadline that was due 7 s before the check had given no verdict.

**Cause.** The fault was the simulator's. An overload charges a node for each byte that it receives, and this one had left 45 s of frames waiting. Later frames passed them, so the cluster looked healed.
Among the waiting ones were reports of refused events. Each rightly held the deadline for 6 s from its arrival, since the repeat of such an event may be as late as its report.

**Fix.** The time for deadlines now begins once those frames have arrived. No verdict is excused.

**Test.** That seed failed without the change, and passed with it. It has no script, since no node's code changed.
