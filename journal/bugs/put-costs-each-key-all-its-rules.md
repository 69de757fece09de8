# A put for existing keys made each key's next event cost 35 times as much

**Found by** a tester of the limits (limits-9). Under 500 rules, 22,000 events a second fell to about 750 after the put.

**Cause.** Each key worked out anew how all rules follow the old ones, on the node's loop. That depends only on the two versions and a few flags of the key. A further third of the time went to renumbering what cuts had left, also on keys that had had none.

**Fix.** A monitor keeps its last eight results from one key to the next. One fits another key if the flags agree, and if both hold the same of those types about which the work has asked. Comparing all types would have set apart keys that differ only in events of unchanged rules. A key with no cut skips the renumbering.

| `BenchmarkAdoptionOfManyRules`, on busy cores | time | allocations |
|---|---|---|
| before | 5.2 ms | 6,073 |
| with the results kept | 1.6 ms | 3,037 |
| and no needless renumbering | 0.12 ms | 14 |
| and no table of all types, and no look-up of each rule by name | 0.016 ms | 14 |

The cores' load varied, so only the allocations compare exactly. On real nodes, 29,600 events a second now fall to 12,800, since each key's adoption is also a commit of its own.

**Cost.** Each node may keep up to eight pairs of an entity's versions in memory after their last key has gone. A key with events that are not ready still visits every rule.

**Test.** `TestAnAdoptionAllocatesNothingForEachRule` failed without it. `TestKeysThatShareAMonitorAdoptAsEachWouldAlone` compares the states of random keys with and without the kept results.
