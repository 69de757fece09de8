# The upgrade steps left out the Node.js client of `160ee38`

**Found by** a tester of the operator's tools.

**How it showed.** A caller with that client and no past called an upgraded service that had another bearer token. What it emitted next got `missing_event`.

**Cause.** That client sends no `Rove-Stream` in a request, so the new middlewares take it for an outsider and seal their answer.

**Fix.** The changelog now says to upgrade such callers first, and that step 4's secret helps only clients with the same bearer token.
The code is unchanged. Such a request has no field that a plain `fetch` lacks, so a plain answer to it would also go to outsiders behind a proxy.

**Cost.** Those services must be upgraded in order.

**Test.** There is none in the suite. On real processes, an upgraded caller was satisfied with both old and new services.
