# One node's crash loop held every unanswered reference

**Found** by a tester of the core, on real nodes. `4e200e32` does not have it: it came with [the fix](answers-to-references.md) that lets only a home give a question up.

**How it showed.** Forty triggers named the notes of a dead writer, while an idle node restarted every 6 to 10 s. After 80 s none had a verdict, and their keys' deadlines had not fired.

**Cause.** A home asks for longer while it may be cut off, and took a watermark that was 2 s behind as the sign. But any node that restarts holds every shard's watermark back, so each restart began the wait again.

**Fix.** The sign is now that the home itself has had no round's result for 2 s. Rounds go on without a node that fails. A cap on the wait was the other choice, but a home that is cut off for longer than the cap would make events unsure for no reason.

**Test.** `TestANodeInACrashLoopProlongsNoQuestion`. `TestAHomeThatReachesNobodyGivesUpNoQuestion` holds the other side.
