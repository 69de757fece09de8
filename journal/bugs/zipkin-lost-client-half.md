# A shared Zipkin span with no client's half left no mark

**Found by** a tester of the files and commands (files-7). The server's span said `shared`, the client's was missing, and what followed the call was `violated`.

**Cause.** The server's span fell back to its parent, and `shared` was used only for the kind.

**Fix.** Such a span marks its trace. One with no parent does not, since its missing client was the root, and would have ordered nothing.

**Test.** The case `no client's half` of `TestAFlawMarksItsTraceAndNoOther` had no mark without the fix. The tester's script now holds, and so does its control.
