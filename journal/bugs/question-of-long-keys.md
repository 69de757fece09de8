# A recovery's question could outgrow a frame

**Found** by a tester of the core, as a lead from reading the code. Nobody showed it on real nodes.

**Cause.** A question for states listed 512 keys whatever their size. With very long keys it would pass the 64 MiB of a frame, and get no answer.

**Fix.** The keys count toward the 1 MiB that one step of a recovery reads. That costs nothing for ordinary keys.

**Test.** `TestRecoveryAsksForLongKeysInSmallQuestions`. Without the fix, 60 keys of 60 KB went in one question of 3.6 MB.
