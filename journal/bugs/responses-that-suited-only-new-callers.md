# Responses suited only callers with a new library and the secret

Found by a tester of [the fix for caches](responses-depended-on-their-callers.md), before any release had it.

**How it showed.** A caller with no library passed each response's token to its next request, and 10 of 10 correct releases were violated. A caller with the library of `fd5eef8` could not read the answer to a `GET`. A new worker's first answers made callers on other machines unsure, 11 times in 100.

**Cause.** Every response was made fit for any reader of a cache: with nothing of the request's token, and sealed for `GET`, even before the service had the cluster's secret.

**Fix.** A response may depend on its caller if it tells caches so, with `Vary: Rove-Context, Rove-Stream`. A caller that has not said that it keeps its token gets it back. Such a caller, and any caller of a service that lacks the secret, gets a plain token if it is an insider.

**What lost.** Giving the token back only for `POST` was weighed on paper. It leaves the false violations for `GET`.

**Cost.** A cache does not share what a caller with only a propagator has fetched. One that ignores `Vary` again gives that caller's past to others.

**Tests.** `TestACallerWithNoLibraryGetsItsTokenBackAndNoCacheSharesThat` and `TestAServiceThatLacksTheClustersSecretSealsNothingForAnInsider`, in all four languages.
