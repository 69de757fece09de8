# Stale names connected the wrong nodes for good

**Found** by a tester of copies and links, on real nodes. Two of three nodes that advertise host names restarted with each other's IP addresses, and their names were stale for 3 s. The cluster never came back, and its status advised `rove recover`.

**Cause.** A dial never checked who had answered. The wrong node kept the connection as one under a second name of its own. It never broke, so the name was never looked up again.

**Fix.** A connection whose other end gives another address than was dialled is used for one second. The next frame after that dials again.

**Rejected.** Refusing such a connection at once would shut out seeds that are named otherwise than they advertise themselves, such as `localhost` or a load balancer. Only looking the name up again would miss a service address whose target is stale.

**Cost.** A node that talks to a seed under a second name makes up to one handshake a second with it.

**Test.** `TestAStaleAddressDoesNotBindTheWrongPeerForGood`.
