# An open question held deadlines that it could not meet

**Found** by a tester of deadlines. One event that could answer nothing, with a reference to a writer that was gone, made its key's timeout 13 s late in a calm cluster.

**Cause.** Any open question held back all later deadlines of its key.

**Fix.** It holds an instance only while some waiting event has a type that a rule waits for. That costs a look at the waiting events while a question is open.

**Test.** `TestAQuestionHoldsADeadlineOnlyIfAnAnswerWaits`.
