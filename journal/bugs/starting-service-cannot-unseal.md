# A service that has just started can't read sealed tokens

**Found by.** A second tester of the connectors. It is the cost of [sealing with the cluster's secret](sealed-token-reveals-bearer-token.md).

**How it showed.** Ten consumers each started with a message waiting, whose token was sealed, beside a healthy cluster on the same machine. All ten keys were
`inconclusive`. With the client of `160ee38` all were `satisfied`.

**Cause.** A client gets the cluster's secret with its first stream, and `Import` does not wait.

**Fix.** Until a node has answered, a client keeps a text that it can't open. The text lies in the token as a source of a key that no event has, so forks and joins
keep it with no code of their own. An event lists such texts in `after`, and they are replaced just before it is sent, which is after a node has answered. An exported token passes them on as they came.

**Other ways.** A wait in `New` or `Import` breaks the promise that the program never waits, and Node.js can't do it. Whatever lets the bearer token open a
sealed token also lets an outsider guess it. For that reason a token that such a client *seals* is still read only on its own machine, which the promises now say.

**Cost.** An event that follows such a text takes its size in the buffer. Texts over 16 KiB, and those that come to no flow, in a trailer or before a transaction's event, are still marked.

**Test.** Four cases of `TestASealedTokenThatComesBeforeTheFirstNodeAnswers` failed without the fix, and four in `clients/node/test/secret.test.ts`. The first version of the Go test
asked a client with no node for the opened token, which nothing could give. It now checks the past of the event that the node gets.

**Rerun.** Ten consumers in each language started with a sealed message waiting, and all keys were satisfied.
