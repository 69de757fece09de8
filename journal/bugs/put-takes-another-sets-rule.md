# A put took another set's rule from live keys

**Found by.** A tester of shared clusters.

**How it showed.** One team renamed a rule for new keys. Another put a shadow rule of the old name for existing keys, and 20 of 20 unpaid shipments got no verdict. A later tester found that removing the second rule then brought the first one back.

**Cause.** A put was checked only against the newest rules. In a key's edition the later rule replaced the other.

**Fix.** It is checked against the editions of all live keys too, and refused.

**Cost.** Such a put needs every shard.

**Tests.** `TestAPutTakesNoRuleOfAnotherSetFromLiveKeys`.
