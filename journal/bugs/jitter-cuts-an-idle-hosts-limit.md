# Jitter made an idle host cut its limit

**Found** by a tester of stress, who looked for the reason why an older script failed now and then. With round trips of 120 ms, and 120 ms more for 3% of messages, a body of 14,000 events got only 503 for a minute.

**Cause.** A commit takes two round trips, or 240 ms, and the limiter's target was 274 ms. One late commit in 32 cuts the limit, so any jitter passed for an overload.

**Fix.** No commit is late before six round trips, or a second if that is less. The round trip is the one that the control group's leader measures to a majority of the voters. Its pings go round the queues, so an overload of the links does not raise it.

| option | the body took |
|---|---|
| No cut while late commits take under twice the round's quickest | over 35 s. The quickest has its home at the host, and takes only one round trip. |
| A target of at least four round trips | 24 s |
| A target of at least six | 2 s. But the target also says which answers let the limit grow at once, so that changed far more than the bug. |
| The old target, and nothing late before six | 12 s, as without jitter. Chosen. |

A floor from the quickest commit since the host was idle was rejected on paper. A host that began during an overload would take the queue for distance.

**Cost.** An overloaded cluster of distant nodes has longer queues: up to 720 ms at that distance. Nothing changes at round trips under 5 ms.

**Test.** `TestJitterAmongDistantNodesCutsNoLimit`.
