# Node.js merged keys that end in half a surrogate pair

**Found by.** A second tester of the connectors, from the first one's lead in [the same bug in Go](transaction-merges-binary-keys.md).

**How it showed.** Two keys were cut by `slice` in the middle of different emoji. `paid` for one and `released` for the other went to one key, with no error,
and the unpaid release was `satisfied`. That happened in a transaction and with a plain `emit`.

**Cause.** The client made every name well formed, which puts U+FFFD for any half. It did the same to attributes that were given as text.

**Fix.** Such a name counts as empty, like any other value that can't be a name. A node refuses that event, and the database fails its transaction. A
transaction's error and that of `follow` name the cause. Attributes that are text keep the half as an escape, as those of an object always have.

**Cost.** A program that emitted such names now gets errors. For a plain `emit`, the error says only that the name is empty.

**Test.** The three tests of clients/node/test/unicode.test.ts failed without the fix. Their database is a stand-in.

**Rerun.** The script held, on PostgreSQL: four errors, and no verdict.
