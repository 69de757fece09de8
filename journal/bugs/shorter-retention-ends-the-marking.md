# A shorter retention ended the marking after a restore

**Found** by a tester of the operator's tools, at `4e200e32`.

A restore lost 20 keys, and `retain-idle` then went from an hour to 8 s. Their second deliveries passed with no mark, while the keys that the backup had still had tombstones.

**Cause.** New keys were marked for as long as the present retention remembers a key, counted from the reset.

**Fix.** While any shard marks, the view keeps the longest such time that has been in force. That is a new field, so it begins with format 5.

**Test.** `TestAShorterRetentionDoesNotEndTheMarking`.
