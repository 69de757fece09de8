# A shadow rule's doubt made its key pending

**Found by** a tester of the core's judgements (doubt-20). `rove token` refused a key whose only waiting verdict was a shadow rule's.

**Cause.** The summary counted all holds, also those of shadow rules and those that had been voided.

**Fix.** It counts only those that may yet give a live rule's verdict.

**Test.** `TestAShadowRulesDoubtLeavesItsKeyLive` failed without it.
