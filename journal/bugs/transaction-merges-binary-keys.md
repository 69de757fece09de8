# Keys that are not UTF-8 became one key in a transaction

**Found by.** A tester of the connectors.

**How it showed.** `paid` for one Latin-1 key and `released` for another both committed, under one key, and the unpaid release was `satisfied`.

**Cause.** Go's JSON encoder replaces bad bytes.

**Fix.** The Go client refuses such a name or attributes, and fails the transaction as for any bad event. The Node.js client's fault was
[fixed later](node-merges-keys-with-half-a-pair.md).

**Test.** `TestTextThatIsNotUTF8FailsItsTransaction` (clients). Without the fix the events were committed.

**Rerun.** The tester's script held.
