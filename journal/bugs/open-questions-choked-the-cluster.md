# References that nobody answered choked the cluster

**Found by.** A tester of the system's limits.

**How it showed.** Consumers named their Kafka records while no connector ran. Three nodes on one core carried 600 to 760 of 8,000 events a second, and under 2% had a verdict after 70 s.

**Cause.** There were three, and each fed the next. Every tick walked all open questions. Each question was repeated about 15 times in three messages, by its host and again by its home.
The overload that this made counted as a hindrance, which kept the questions open for 270 s in place of 15.

**Fix.** A tick visits only the questions that are due, and hindrances are remembered between two looks. In a crowd, repeats draw on a ration for each writer, and a host leaves an event to its home after 2 s.
A backlog prolongs no question whose every message has found that its topic has no connector. See [the design](../questions-in-a-crowd.md).

**Wrong guess.** The profile blamed the walk alone. With only a queue by due time, the cluster still carried 721 events a second.

**Cost.** While over 4,096 questions are open at a node, a note that turns up for only a few of a silent writer's questions may be found only 2 s before their time is up.
An unanswered event still takes about six commits, so 8,000 a second are about all that three nodes on one core can carry.

**Tests.** `TestAQuestionAmongManyThatNobodyAnswersCostsLittle`, `TestACrowdOfQuestionsHoldsUpNoWriterThatAnswers`, `TestAHindranceBetweenTwoLooksIsRemembered` and `TestABacklogProlongsNoQuestionToAConnectorThatIsNotThere`.
