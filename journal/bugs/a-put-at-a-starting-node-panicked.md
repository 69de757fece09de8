# A put at a node that had just started ended in a panic

**Found** by a tester of the latest fixes, on real nodes. Rules were put while all nodes restarted, and some calls got no answer.

**Cause.** `LastChange` asked the control group directly, which answers before the core has taken its view up. So the published standing could have no view yet, or an older one.

**Fix.** It confirms through the core, as the other calls that then read the standing do.

**Test.** `TestAPutAtANodeThatHasJustStartedGetsAnAnswer` failed without it.
