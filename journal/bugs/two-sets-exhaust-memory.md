# Two sets got round the limit on compiled rules

**Found by.** A tester of the operator's tools.

**How it showed.** One set named 2,000 types of an entity, and another had 6,000 `*` terms for it. The second put took every node past 1 GiB.

**Cause.** The limit counted the types of one file, and all nodes compiled a put before it was checked.

**Fix.** A put counts the roles of its entities with the other sets, also on live keys, before any node compiles them.

**Cost.** None.

**Tests.** `TestTwoSetsOfAnEntityShareTheRoomForCompiledRules`.
