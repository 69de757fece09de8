# A transport below rove's hid the answers that it retried

Found by a tester of the clients.

**How it showed.** 20 of 20 correct parcels were violated when `Transport` wrapped go-retryablehttp, and the origin paid before a 503 or a 303.

**Cause.** `Transport` sees only the last response.

**Fix.** It counts the answers by its trace, and marks the flow after more than one. No hook shows their headers, so they can't be carried. A last answer below 500 from a service with no middleware marks nobody.

**Cost.** Such a retry marks its flow even if the earlier answer had no news. With rove's transport innermost it is carried.

**Test.** `TestRetriesBelowTheTransportMarkTheCaller` had an empty past without the fix.

**Rerun.** All 20 were inconclusive.
