# Each event of a late exit listener waited for a silent node

**Found by.** A tester of the clients.

**How it showed.** A Node.js script added an `exit` listener and called `process.exit()` in the same turn, while its first node was paused. The listener's 12 events took 13 s.

**Cause.** Such a listener runs after the client's last one, so each of its events is delivered by itself. Each delivery began at the node of the last ordinary link.

**Fix.** A delivery begins at the node where the last one ended. Each event of such a listener still waits for its own acknowledgment.

**Test.** "the events of a listener for exit do not each try a failing node", in exit.test.ts.
