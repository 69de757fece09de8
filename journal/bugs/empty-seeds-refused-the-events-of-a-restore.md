# Empty seeds refused the events of a restore

**Found** by a tester of the operator's tools on real nodes. The only prepared node was no seed, and was up 5 s after the others. The seeds had founded a cluster with no rules by then, which refused for good the 100 events that a library had kept through the outage.

**Cause.** A cluster that has never had rules counts as disposable, and so gives no sure answer to a lookup. But its "no rules" was final.

**Fix.** It answers with a retry, as a restored cluster does for [a set that it may have lost](a-restore-dropped-the-events-of-a-newer-set.md). That also keeps the events of seeds that founded a second cluster while they were cut off.

**Cost.** Before the first put, a post gets 503 in place of 400, and libraries keep their events.

**Test.** `TestAClusterThatHasHadNoRulesRefusesNoEventForGood`. `TestClusterWithoutRulesLeavesDropsWithTheClient` got its drop from that refusal, and now gets it from a short `GiveUp`.
