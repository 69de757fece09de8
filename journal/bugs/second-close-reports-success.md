# A second `Close` reported success after drops

Found by a tester of the clients (clients-16).

**How it showed.** After a `Close` that dropped 10 events, another succeeded, in both languages.

**Cause.** It returned before it looked at the drops.

**Fix.** Every call looks at them.

**Test.** `TestEveryCloseTellsOfDrops` got nil without the fix, and its twin in `clients/node/test/edges.test.ts` failed.

**Rerun.** 0 of 4 calls reported success.
