# One regular expression froze a node

**Found by** a tester of the engine (engine-10, and a lead on patterns from attributes). A guard with counted repeats took 5 to 9 s on 60,000 letters.

**Cause.** CEL's `matches` is one call that can't be stopped, and it compiles any pattern that a sender supplies.

**Fix.** The rules have their own `matches` (`rules/matches.go`). A match that may be long reads its text through a reader that asks the supervisor. A pattern from an attribute has a limit on its size, and announces the cost of compiling it.

**Cost.** A long match uses the regexp package's slower matcher. A pattern from an attribute is unknown past 16 KiB or 100,000 steps.

**Test.** `TestLongWorkOnOneEventCanBeStopped` ("a match" and "a sender's pattern") ran to the end without the fix. `TestMatches` checks the results, and failed on a pattern past the limit.

**Rerun.** Other keys waited under 0.1 s. The key's own body got 503 while the match went on in the background.
