# The context secret can't be changed a service at a time

**Found by** a second tester of the connectors, who followed the changelog's steps for sealed tokens as rolling changes. **This is still open.**

**How it showed.** A service that already had a random `ROVE_CONTEXT_SECRET` called one that did not yet, and the key was `inconclusive`.

**Cause.** A client has one such secret, and seals with it as soon as it has it.

**Fix.** None was tried in code. The changelog and the manual were reworded, and say to change the secret in all services at once. A fix needs a way to give a client a secret that it reads with but does not yet seal with.

**Test.** `TestASecretCanBeChangedOneServiceAtATime` (client) is expected to fail. It passes sealed tokens between a client with the old secret and one with the new. A fix would add its extra step to the test.
