# `rove_hops_total` missed the hops of crowded keys

A lead of a tester of the core, from reading the code.

**How it showed.** In the simulator, eight nodes wrote one key. They counted 258 hops, and the monitor had 644.

**Cause.** A fold at the home makes the last delegating node the host, and adds a hop. That node hears only that its delegation is done, and counted nothing.

**Fix.** That answer names the host before, and the new host counts the hop.

**Cost.** None. A hop whose answer is lost may still go uncounted.

**Test.** `TestNodesCountEveryHopOfACrowdedKey` failed with those numbers without the fix.

**Rerun.** The lead has no script.
