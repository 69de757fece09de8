# A handler's context was still live after its caller had left

Found by a tester of the fixes to the clients. No release has it.

**How it showed.** A caller left in the middle of an upload. In 10 of 10 handlers the read failed while the context had no error, so they would take it for a fault of their own.

**Cause.** `net/http` cancels a request before such a read returns. [The shield for later work](moved-length-and-later-work.md) passed that on in a goroutine.

**Fix.** The handler's context catches up whenever it is asked. So does each read of the body, each write and each flush, for the contexts that the handler has derived. A body that an outer layer has put there is not wrapped, since the handler may ask for its type. A derived context then still hears a moment late.

**Cost.** Each of those calls checks one context.

**Test.** `TestAHandlerIsCancelledAsSoonAsItsRequest` saw no error without the fix.

**Rerun.** All 10 were cancelled.
