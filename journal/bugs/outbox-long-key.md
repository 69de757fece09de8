# A long key failed its transaction

**Found by.** A tester of the connectors (connectors-17).

**How it showed.** A random key of 3,200 bytes failed with "index row size 3224 exceeds btree version 4 maximum 2704".

**Cause.** `rove.keys` had the whole key in its primary key.

**Fix.** A name of over 1,000 bytes is stored there as its SHA-256, padded to 1,001 bytes so that it equals no short name. The migration renames such rows.

**Other ways.** A digest for every key would have rewritten the whole table, and users' own deletes would have lost their index.

**Cost.** To delete such a key's row, use `rove.indexed`.

**Test.** `TestLongNamesAreTaken` (internal/tools/outbox). Without the fix: "index row requires 40064 bytes".

**Rerun.** The script held.
