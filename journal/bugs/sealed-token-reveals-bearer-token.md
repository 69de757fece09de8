# A sealed token let an outsider guess the bearer token

**Found by.** Recorded by the project (R32).

**How it showed.** By default, tokens for outsiders were sealed under `ROVE_TOKEN`, which may administer the cluster, by one unsalted HKDF. Anyone who was sent
one could test guesses quickly. Services with different tokens could not read each other's context.

**Cause.** The bearer token was the only secret that services shared with no setup.

**Fix.** The control group draws a random secret and keeps it in the view. A node gives it to each client in the answer that opens a stream, and a client with a
token dials until it has it. Before that it seals with its machine's secret. It still opens what was sealed under its bearer token, as earlier releases did.

**Other ways.** Requiring `ROVE_CONTEXT_SECRET` is simpler, but stops every service at the upgrade. Waiting for the secret would make the program wait, and
Node.js can't. At first a client with a secret of its own also opened its machine's tokens, which `TestOutsidersGetSealedRequests` refused.

Drawing the secret inside the control group made simulated runs differ, so the node now passes it in. `TestOutsidersGetSealedRequests` relied on
the bearer token being the secret, and now sets one.

**Cost.** A sealed token that crosses machines before its client has reached a node gives `inconclusive`, unless `ROVE_CONTEXT_SECRET` is set. Old clients can't
read the cluster's secret, so the upgrade has a step. Since old tokens are still read, an outsider who can call a service can try guesses of the bearer token
online, in tokens of its own.

**Test.** `TestTokensAreSealedWithTheClustersSecretAndNeverTheBearerToken` (client) runs a real cluster, and clients/node/test/secret.test.ts has its twin.
Without the fix the Go test said "the bearer token opens a sealed token".

**Rerun.** There was no script.
