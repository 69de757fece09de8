# A panic in one request ended the node

**Found by** the project itself (R29). The express lane and the clients' streams run outside `net/http`, which recovers from a handler's panic. There it was logged only at the debug level.

**Cause.** Nothing recovered on the pollers' goroutines, or on the lane's detour.

**Fix.** All four paths log the panic as an error with its stack, and close that connection alone. The room that the request had in the budget stays taken, since the core may still have its buffers.

**Test.** `TestAPanicEndsOnlyItsOwnRequest` ended the test's process without the fix.
