# Lasting connections took the room of probes

**Found by** a tester of the HTTP interface (intake-6). 700 streams held the node at its ceiling for callers, and none of 10 probes was answered.

**Cause.** The ceilings go by descriptors' numbers. A connection that moves to a poller gets a new descriptor, which lay past the ceiling of lasting ones, and its old number then admitted the next. A subscriber that posted `follow=true` as a form was not seen as lasting either; that was already mended in work that had not landed.

**Fix.** After closing the old descriptor, the connection moves back to the lowest free one. Another connection can take that number in between, but only one at a time is displaced in this way.

**Test.** `TestAnAdoptedConnectionKeepsALowDescriptor` moved from 9 to 11 without the fix, and `TestACrowdedNodeOpensNoStream` covers the form. In the tester's script the node now stays at 512 of 1,024, and answers 10 of 10 probes.
