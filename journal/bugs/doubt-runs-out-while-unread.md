# A break's doubt ran out while its records were unread

**Found by.** A later tester of the clients and connectors.

**How it showed.** A connector was down for longer than `doubt-for`, and then took the records from just after a break as sure.

**Cause.** Doubt ended at a time of reading.

**Fix.** It ends at a place: the end of the log, as first seen once `doubt-for` has passed.

**Other ways.** The record's timestamp would depend on its producer's clock.

**Cost.** A backlog from before that moment stays in doubt.

**Test.** `TestOnlyARecordWhosePastTheClusterHasIsSure`.
