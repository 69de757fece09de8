# A service that has just started can't read sealed tokens

**Found by.** A second tester of the connectors. It is the cost of [sealing with the cluster's secret](bug-sealed-token-reveals-bearer-token.md). It is open.

**How it showed.** Ten consumers each started with a message waiting, whose token was sealed, beside a healthy cluster on the same machine. All ten keys were
`inconclusive`. With the client of `160ee38` all were `satisfied`.

**Cause.** A client gets the cluster's secret with its first stream, and `Import` does not wait.

**Ways that were not built.** A wait in `New` breaks the promise that the program never waits, and Node.js can't do it. Whatever lets the bearer token open a
sealed token also lets an outsider guess it. The likely fix is to keep the unread text in the flow, and to fill in its events' order when the secret comes, since no
event can leave before that. It would touch every operation on tokens, in both clients, and would not help the tokens that such a client seals.

**The upgrade's step.** The changelog told such services to go on to a random `ROVE_CONTEXT_SECRET`. On real processes, a token from a service that had it to one
that did not yet was `inconclusive`. The earlier steps held in both directions. It now says to keep a random bearer token as the secret, and that any other change must
reach all services at once. There is still no way to change that secret a service at a time, which is [a bug of its own](bug-secret-cannot-be-rolled-out.md).

**Test.** `TestASealedTokenThatComesBeforeTheFirstNodeAnswers` (client) is expected to fail.
