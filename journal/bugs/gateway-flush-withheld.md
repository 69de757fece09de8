# A held answer waited for a handler that went on working

Found by a tester of the clients.

**How it showed.** A Go gateway relayed a short answer and flushed, and 5 of 5 callers waited the 2 s that it went on working.

**Cause.** Its flushes were put off with no limit, even once the body was complete. Large unflushed writes, and the last read of a moved length, had no limit either.

**Fix.** A complete body is flushed at once. Any other of these waits ends after 1 s. The handler has a header map of its own, so that the timer never reads one that is being changed.

**Cost.** A handler that goes on for over 1 s after the last byte of a moved length has its connection closed, and marks its caller.

**Test.** All three cases of `TestAnAnswerArrivesWhileItsHandlerGoesOn` waited for their 30 s deadline without the fix.

**Rerun.** 0 of 5 waited.
