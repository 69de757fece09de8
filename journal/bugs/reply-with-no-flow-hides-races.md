# A reply to no flow ordered unrelated work

Found by the project, which recorded it (R15).

**How it showed.** By design, such a reply was followed by every flow under way, so a race with it passed on lucky runs.

**Cause.** The client does not know whose reply it is, and guessed that it was everybody's.

**Fix.** Those flows are marked for the reply's keys. Work with no flow still counts as one unit, and follows it. The rest of R15 is beyond a client. A stripped token looks like none. Goroutines that share a context could be told apart, but the client can't see whether a channel or a lock orders them, so marking them would mark each correct `WaitGroup`.

**Cost.** A handler that calls with `context.Background()` and then emits on the same key is `inconclusive`, where it was `satisfied`. The call was always reported.

**Test.** `TestRepliesWithNoFlow`, and "called with no flow" in `TestHTTPCrossings`. Both demanded the guessed edge, which the old code gave, and now demand the mark.

**Rerun.** The row has no script.
