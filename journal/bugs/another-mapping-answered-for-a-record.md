# One mapping answered for a record that another had read

**Found by.** A developer, by reading.

**How it showed.** A record was read, and the mapping then changed to leave it out. A consumer that named the record followed nothing, and was `violated` under `followed: true`.

**Cause.** Any connector answered for any record with its own mapping, during a rolling change and after any change.

**Fix.** It first looks at the partition's cursor, at most four times a second. If that has another mapping, or the record is from before the last change, the answer is that the past is lost.

**Left open then,** and since [fixed](../mappings-and-offsets.md#promises). A connector may answer just before one with another mapping takes the partition and reads the record. Waiting for the cursor to pass the record would add a second to every answer, and for ever behind an event with no rules, so it was only weighed. A cluster of format 4 keeps no cursors, and is as before.

**Cost.** What follows a record from before a change is unsure, even if both mappings agree on it.

**Test.** `TestNoMappingAnswersForARecordThatAnotherHasRead`. `TestNoMappingAnswersForARecordThatAnotherMayYetRead`.
