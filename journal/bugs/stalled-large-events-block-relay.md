# Large events for stalled keys held up all others in the outbox

**Found by.** A tester of the connectors (connectors-11).

**How it showed.** Behind 4,000 events of 8 KB for keys whose holders were down, none of 20 rows for healthy keys was relayed in 120 s.

**Cause.** The relay bounded the rows under way by number only. The node stopped reading at 18 MiB, and each new stream began with the same oldest rows.

**Fix.** At most 4 MiB are under way. A key whose row was not taken is left out of the batches, and one row at a time probes it, from a separate allowance of 2
MiB.

**Other ways.** A bound on bytes alone would not do, since the oldest rows would fill it again each time.

**Cost.** A backlog for keys that are not yet known to be stalled is passed at 4 MiB in about 4 s.

**Test.** `TestLargeStalledEventsHoldUpNoOthers` (internal/tools/outbox). Without the fix: "301 rows are left, and the node holds 13201716 bytes".

**Rerun.** The script held: the healthy rows passed in 3.7 s.
