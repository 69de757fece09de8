# A rule for `rove.process` broke `rove rules` for everybody

**Found by** a tester of access (backups-13). A set's token could put such a rule, and `/v1/rules/status` then panicked at every node.

**Cause.** The set listed the document's entity, but looking its name up gave the built-in one, which has no rules.

**Fix.** A new file with such a document is refused. A stored one is read without it, and the node logs that. The rule had never judged anything.

**Test.** `TestABuiltInEntityTakesNoRules`.
