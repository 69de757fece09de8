# The middleware's writer lacked optional interfaces

Found by a tester of the clients (clients-19).

**How it showed.** gin's `c.Stream` panicked, 10 of 10.

**Cause.** The writer had no `CloseNotify`.

**Fix.** It has that, and `Push`, `ReadFrom` and `WriteString`, which it lacked too.

**Test.** `TestTheWriterKeepsItsInterfaces` failed at the type assertion without the fix.

**Rerun.** 0 of 10 panicked.
