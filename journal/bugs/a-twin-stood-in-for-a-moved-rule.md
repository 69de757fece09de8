# A rule's twin passed for its stand-in

**Found** by a tester of the core, on real nodes.

**How it showed.** A set had one check twice, with the labels of two teams. The rule that pages moved to another set, and a put of the old set for existing keys took it from them. The twin still fired, but a forwarder that filters by label heard nothing.

**Cause.** [Such a put](moves-between-sets-on-existing-keys.md) is allowed if the set keeps the moved rule under another name. Any rule with the same outcomes counted as that.

**Fix.** A stand-in must also have the rule's labels, annotations and recorded values. It need not be new to the keys, since a put must be safe to repeat.

**Test.** `TestATwinOfAMovedRuleDoesNotStandInForIt`.
