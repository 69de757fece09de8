# The express lane skipped a post's doubt

**Found** by a tester of the core, on real nodes.

**How it showed.** From a connection's third small post on, an event with `resumes` was not unsure, so 48 of 50 healthy triggers were `violated` with no fault. Over TLS, triggers that had waited through a node's pause of 7 s lost their age, and 10 of 10 late answers passed. A body that came slowly did not age, and a malformed `Rove-Age` was ignored in the post that joined the lane.

**Cause.** The lane prepared bodies with a function of its own. Three fixes had gone only into the one that net/http's posts use.

**Fix.** A `posting` is read from each head, and both ways in date and qualify a body by it. The lane's detour hands its `posting` on. The lane now takes a post only if its age can be read. A post with an age costs it a look at the process's stalls, and one over TLS also a `getsockopt`.

**A wrong first fix.** It charged every post in the lane with any stall that had ended within a second, as net/http's are, for a handshake or a proxy's queue. A tester of the fix then saw 40 of 40 timely answers of `rove emit` become `overdue` after a pause of 1.5 s. A post that is alone on a kept connection is dated exactly by the kernel, so now only pipelined posts, and those whose sender has closed, get an allowance there.

**Tests.** `httpapi/ways_in_test.go` runs each case by both ways in. Each failed in the lane without its fix.
