# A cluster that was once recovered could not be upgraded

**Found** by a tester of the upgrade, at `4e200e32`.

Every node of a `bb9736ec` cluster that had ever run `rove recover` after losing most voters exited with `read the saved control state: malformed or truncated data`.

**Cause.** `bb9736ec` stored `RefoundedIn` as field 70 of the settings. The field was deleted with its mechanism, and `Amendments` later took the free number. No fixture had been recovered, so none had the field.

**Fix.** Both meanings are now in released data, so renumbering `Amendments` would cost `4e200e32` its puts for existing keys. One is a number and the other a message, so the wire type tells them apart. `RefoundedIn` is back under a new number, with a tag that also reads it from 70. It is never written there, since `4e200e32` may be a peer. A shard that such a recovery had yet to reset still owes that reset, as it did in that release.

**Tests.** `TestBothMeaningsOfField70AreRead`, and `TestUpgradeAfterARecover` with each released binary. `TestNoReleasedNumberHasAnotherMeaning` compares every field's number and every enumerated constant with all four releases. It named this field before the fix. Its other differences were masks, counts, a record that is still read under another name, and messages of releases that never talk to this one.
