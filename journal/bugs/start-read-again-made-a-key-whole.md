# A start that was read again made its key whole

**Found by.** A tester of the changes to the connectors, files and the forwarder.

**How it showed.** A mapping gained the type `paid`, and records were read again. With `starts`, 200 of 200 sound orders were violated, though the break was counted.

**Cause.** A key was exempt once its start was read after the break. But its later events were repeats, and never came to follow the new ones.

**Fix.** The cursor notes the log's end when the mapping changes, or when the offset is moved back after a break. No start before that exempts its key's later records.

**Other ways.** The furthest landmark would be a tighter bound, but a connector that is killed has sent more than it has stored.

**Cost.** Keys that start between the old connector's stop and the new one's start are in doubt too.

**Test.** `TestOnlyARecordWhosePastTheClusterHasIsSure`, which now covers `starts`.
