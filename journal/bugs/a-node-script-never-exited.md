# A Node.js script never exited

**Found** by a tester of the rings. A script with `ROVE_SPOOL` and no URL emitted once, and did not exit while its agent was down.

**Cause.** The pump's timer kept the process alive while it hoped for a drainer. A dial or a hello ended that hope, and this program could get neither.

**Fix.** The timer keeps a process alive for 3.5 s at most, and with no URL only if a drainer is needed: for blocks in memory, or for the secret of a sealed token.

**The same mistake elsewhere.** A write under way keeps Node.js alive even on a socket that is not referenced. So an adoption on a slow link could hold a program for as long as it took. The courier thread now holds those sockets.

The test is "a program with no URL ends although no drainer comes".
