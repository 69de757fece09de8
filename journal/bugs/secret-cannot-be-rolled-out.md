# The context secret can't be changed a service at a time

**Found by** a second tester of the connectors, who followed the changelog's steps for sealed tokens as rolling changes.

**How it showed.** A service that already had a random `ROVE_CONTEXT_SECRET` called one that did not yet, and the key was `inconclusive`.

**Cause.** A client has one such secret, and seals with it as soon as it has it.

**Fix.** `ROVE_CONTEXT_EXTRA_SECRET` gives a client a secret that it reads with but does not seal with, so a change takes three rolling steps. A list in the old variable would have split the secrets that have a comma.

**Test.** `TestASecretCanBeChangedOneServiceAtATime` (client) passes sealed tokens between each step and the next. It failed while the option was ignored, as did its twin in `clients/node/test/secret.test.ts`.

**Rerun.** A producer with the new secret and a consumer with the extra one, as processes in each language, gave `satisfied`.
