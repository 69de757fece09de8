# A page in rows under gzip marked its caller

Found by a tester of the clients (clients-22).

**How it showed.** 10 of 10 whole responses of 50 KB gave inconclusive.

**Cause.** It became a stream after 32 KiB but declared no trailer, so net/http stated the length of the small compressed body.

**Fix.** Any response is held for up to 1 MiB, and a stream declares its trailer. The separate rules for documents are deleted.

**Cost.** Up to 1 MiB of memory for a response, and its first byte comes up to 1 s later.

**Test.** Both gzip cases of `TestWholeAnswersAreCarriedOrMarked` were marked without the fix.

**Rerun.** 10 of 10 were satisfied.
