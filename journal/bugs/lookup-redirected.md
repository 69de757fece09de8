# A lookup was redirected to another key

**Found by** a tester of the HTTP interface (a lead). A key with `%2F..` beside an unescaped `é` was redirected to the monitor of another key.

**Cause.** With such a letter in it, Go escapes the decoded path afresh, so the slashes become real ones, and the router cleans the path.

**Fix.** Lookups no longer pass through the router.

**Test.** `TestALookupIsNeverSentToAnotherKey` got 307 three times without the fix.
