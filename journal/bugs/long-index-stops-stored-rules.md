# A long number could index only some maps, and stopped a stored file

**Found by** a second tester of the engine, with random expressions and an evaluator of exact fractions. `{"eu": {0.10000000000000001: 5}}[p.zone][p.rate]` gave `rule_error`, as did a map behind `?:` or one that read another event.
With the long number written as the index, the file did not compile. `fd5eef8` took such a file, so after the upgrade the entity's events got 400 `unknown_entity`.

**Cause.** CEL's own index operator takes no fraction. The fix of engine-29 replaced it only where a map was written right before the bracket.

**Fix.** Every index goes through `lookUp` (`rules/sorted.go`), but for an attribute's constant key.

**Cost.** None was measured.

**Test.** `TestAnyMapIsIndexedByTheValueOfANumber`. Without the fix the nested table was unknown, and the next case failed with "invalid qualifier type".

**Rerun.** On three nodes, across an upgrade from `fd5eef8`, all four rules are `satisfied`.
