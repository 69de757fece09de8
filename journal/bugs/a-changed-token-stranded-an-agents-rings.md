# A changed token stranded an agent's rings

**Found** by a tester of the connectors, who followed the manual's steps for a new token, and restarted the agent 4 s before its program.
The program had no URL, so 193 of 430 orders were never checked. It got a `*` verdict, and the agent warned.

**Cause.** An agent takes only rings that prove its own token, and the steps gave no order. It can't check a proof of another token, and sending unchecked rings would let any user emit in its name.

**Fix.** The steps now have programs restart first, which gave all verdicts in the tester's control. The code is unchanged, so there is no test. An agent with the old token still delivers a stranded ring, while the nodes take that token.
