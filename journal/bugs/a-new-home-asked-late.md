# A question whose home died waited up to a minute longer

**Found** by a tester of the core, on real nodes. `4e200e32` does not have it, since a host could give up there too.

**How it showed.** Under `--pending-timeout 80s`, triggers with dead references were due at 40 s. With one node killed at 39 s, 18 of 60 got their verdicts at 74 s.

**Cause.** A new home learns of a question only at its next stored occasion, and the pauses between those doubled.

**Fix.** One occasion falls where the question's time is up, and the pauses double anew from there. The same case now ends at 50 s, since a new home first asks for 8 s. Short pauses throughout would have been simpler, but cost a commit for each such key every 2 s during an overload.

**Test.** `TestAQuestionHasAnOccasionWhenItsTimeIsUp`.
