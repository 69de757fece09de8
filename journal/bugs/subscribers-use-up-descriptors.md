# Subscribers used up every descriptor

**Found by** a tester of the HTTP interface (intake-5). Under a limit of 512, 139 subscribers left the store without a descriptor, and posts failed at other nodes too.

**Cause.** Each subscriber was woken through a pipe, which saves the scheduler two wake-ups. No ceiling applied to its two descriptors.

**Fix.** That optimization is gone, and a subscriber is woken through a channel. The cost is a little more processor time for each batch of verdicts, which was not measured by itself.

**Test.** `TestSubscribersTakeOneDescriptorEach` counted 300 for 100 without the fix. In the tester's script 200 subscribers now take the node to 237.
