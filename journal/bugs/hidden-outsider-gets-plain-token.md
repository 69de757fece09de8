# An outsider behind a proxy got a plain token

Recorded by the project (R34).

**How it showed.** Behind a private proxy that does not name its callers, a response told any caller its keys and the names of services.

**Cause.** A private address counted as proof of an insider.

**Fix.** The caller must also show that it is a client library, by `Rove-Stream` or by a plain token. gRPC calls now send that field too. The manual says to remove both fields at the edge, or to set `AlwaysSeal`.

**Other ways.** Sealing every response would make all calls to a service inconclusive until it has reached a node.

**Cost.** A service of `fd5eef8` with an empty flow looks like an outsider and can't read the reply, so the upgrade has a step.

**Test.** `TestAnOutsiderBehindAProxyThatHidesIt` and its twin in `clients/node/test/secret.test.ts` failed without the fix. Four older tests called as outsiders and expected plain text. They now call as client libraries, or open the token.

**Rerun.** There was no script.
