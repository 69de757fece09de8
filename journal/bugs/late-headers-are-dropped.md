# Headers that were set after the handler's end were dropped

Found by a tester of the clients.

**How it showed.** Under Echo, 10 of 10 error responses lost `Retry-After` and their type.

**Cause.** Echo keeps the middleware's writer and answers errors on it later. The writer still gave out the handler's private copy of the header.

**Fix.** After the handler's end it gives out the real one.

**Cost.** None.

**Test.** `TestAnOuterLayerMayAnswerOnTheMiddlewaresWriter` failed without the fix.

**Rerun.** 10 of 10 had their headers.
