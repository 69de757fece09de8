# Records counted before their commit

**Found by.** A tester of the clients and connectors.

**How it showed.** A producer committed its transaction after 3 s, and each answer came 0.2 s later. All were `overdue` under `within: 2s`. And a producer that had named a record, aborted, and written it again got only `inconclusive`.

**Cause.** The connector dated a record by its own timestamp, and answered for a named one without asking how its transaction had ended.

**Fix.** A record in a transaction happens at the marker that commits it, or never. The reader dates it by that marker. A question about it waits for the marker, and an aborted record gives no event.

**A mistake in the fix.** At first an aborted record stood for an empty, sure past. But a consumer with `read_uncommitted`, Java's default, has read the key's earlier records too. A tester named such a record under `log`, and 20 of 20 keys got a false violation and a false pass. It now makes what follows unsure there, as does any record that gives its key no event.

**Other ways.** Fetching named records as `read_committed` would not tell an open transaction from a lost record.

**Cost.** The part of a transaction that lies beyond a fetch is read twice. What names a record is `inconclusive` if its transaction stays open for half of `--pending-timeout`. Under `log`, a producer that names its aborted record is unsure too, since a name does not tell it from a consumer. A match still decides.

**Test.** `TestARecordHappensAtItsCommitOrNever` (internal/tools/connect).
