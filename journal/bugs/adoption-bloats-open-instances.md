# An adoption bloated a key's open instances

**Found by.** A tester of the rule engine.

**How it showed.** A key had 9,990 triggers open under 200 rules. After a put its hops took up to 5.7 s, and a node took over 1 GiB.

**Cause.** Each instance got a record of its own, in place of a byte.

**Fix.** A trigger's instances stay together.

**Cost.** None.

**Tests.** `TestAnAdoptionKeepsATriggersInstancesTogether`.
