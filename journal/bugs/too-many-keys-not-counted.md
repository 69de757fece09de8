# A file with too many cluster keys did not count as refused

**Found by.** A second tester of the connectors.

**How it showed.** A running node's file was given 33 keys. The node logged an error and kept the old keys, which the file had withdrawn, but
`rove_secrets_refused` stayed 0.

**Cause.** Only the transport checked the limit, after the file had been taken as good.

**Fix.** The limit is checked with the file's other faults.

**Test.** `TestAFileWithTooManyClusterKeysCountsAsRefused` (internal/server/access). Without the fix, no secret counted as refused.

**Rerun.** The script showed `rove_secrets_refused 1`.
