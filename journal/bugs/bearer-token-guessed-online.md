# An outsider could test guesses of a service's bearer token

**Found by.** Recorded by the project, as the cost of [an earlier fix](sealed-token-reveals-bearer-token.md).

**How it showed.** A caller could seal a token under a guess, send it to a service, and see from the answer whether it had been opened.

**Cause.** All four clients kept the bearer token among their keys, because early releases had sealed with it.

**Fix.** It is no key any more.

**Cost.** A fleet that still has such tokens must give the bearer token as `ROVE_CONTEXT_EXTRA_SECRET` until they are gone. Otherwise what follows them is inconclusive.

**Test.** `TestTheBearerTokenOpensTokensOnlyAsTheExtraSecret`, in client and in clients/kit. It replaces the Go and Node.js assertions that such a token is read.
