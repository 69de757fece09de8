# Each new leader began anew the hour after which a node is forgotten

**Found by** a tester of the records of requests, as a lead.

**How it showed.** We built nodes that forget after 20 s, killed one, and then restarted the control group's leader every few seconds. The dead node was still listed after 55 s.
So a cluster whose leader changes every hour would keep every short-lived machine in its view.

**Cause.** The time was counted from when the present leader first saw the node down.

**Fix.** The view has the cluster time at which a node went down or left, as `Node.GoneAt`. A node that an earlier release saw go gets the time of the upgrade.

**Cost.** The view has a few more bytes for each such node.

**Test.** `TestANodeIsForgottenAnHourAfterItWentDownWhoeverLeads` fails without the fix. It also checks that a return begins the hour anew.

**Rerun.** The same run found the node forgotten after 26 s.
