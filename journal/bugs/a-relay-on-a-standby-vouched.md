# A relay on a standby vouched for the outbox

**Found by** a tester of the connectors (sources-4).

**How it showed.** A relay whose hosts began with a lagging standby answered roll calls from there. Doubt settled, and 20 healthy orders were `violated`.

**Cause.** It took the first host that answered.

**Fix.** It connects only to a primary, unless its URL asks otherwise, and answers no roll from a server in recovery, since a pooler can move it.

**Test.** `TestARelayPassesOverAStandby`.
