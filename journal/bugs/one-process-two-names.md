# One process under two names gave false violations

**Found by** a second tester of the files. Where only some spans of a process named its instance, siblings were left unordered with no note, and a correct order was violated. That happened with a Zipkin tag on the root span alone, a pod that a collector added to a later batch, and a blank cell in a table. The Zipkin form came with the fix of files-10.

**Cause.** The attributes were joined into a name, and names were compared for equality.

**Fix.** Spans of one service are compared attribute by attribute, and one that only some have does not count. Resources with none in common, and local siblings that contradict each other, make the key inconclusive.

**Test.** `TestSpansThatSayLessOfTheirProcessKeepTheirOrder` failed in all seven forms without the fix. The tester's script now holds, and so does its control.
