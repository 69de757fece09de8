# A repeated export was a conflict on another host

**Found by.** A tester of the connectors.

**How it showed.** A connector with no `peers` was replaced under another host name. A repeated export then marked all 20 keys.

**Cause.** The connector's name had its host's in it. It is in each event's reference, and so in its digest.

**Fix.** The name follows from the file alone: its address, and the kinds of its events.

**Cost.** Connectors that run side by side with one file now need `peers`, as the manual already asked. Without that they share a name, and lose edges.

**Other ways.** Leaving the name out of the digest would make nodes of two releases disagree about repeats.

**Test.** `TestALoneConnectorsNameFollowsFromItsFile` (internal/tools/connect/otlp).
