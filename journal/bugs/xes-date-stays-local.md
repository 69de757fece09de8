# An XES date kept its offset

**Found by** a tester of the files and commands (files-14, and two leads). `p.time <= b.due` was satisfied for a payment 15 minutes late, since one text was in UTC and the other was not.

**Cause.** Only numbers and booleans had a case among the declared types.

**Fix.** A declared date is written as the event's time is. A declared number with leading zeros, which became text, is a number.

**Left as it is.** As texts, `…00Z` sorts after `…00.5Z`. A fixed number of digits would mend that, but would break every rule that compares a time with a written one such as `"2026-01-31T00:00:00Z"`. The manual says to compare with `timestamp`.

**Cost.** Such a log gives other bytes than before, so sending it again to a cluster that has it gives conflicts.

**Test.** `TestAttributesHaveTheirDeclaredTypes` failed for both without the fix. The tester's script now holds, and so does its control.
