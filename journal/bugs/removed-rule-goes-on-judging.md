# A removed rule went on judging

**Found by.** Testers of the rule engine and of shared clusters.

**How it showed.** It did so if it was the entity's last, if its set was deleted after another had got the entity, or if a plain put had first dropped the entity from its set.

**Cause.** An adoption declined rules with no type, and an edition without the entity. A put reached only the entities of its set's last two files.

**Fix.** In the first two cases the rules are withdrawn in the key's state. A put for existing keys now reaches each entity whose live keys have its set.

**Cost.** Such a put needs every shard before it is stored, and compiles the editions in use.

**Tests.** `TestRulesThatAStateCannotTakeLeaveNoReplacedOne` and `TestAPutReachesTheKeysOfAnEntityThatItsSetHasDropped`.
