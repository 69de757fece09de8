# Between bars, a quote swallowed rows

**Found by** a second tester of the files. With bars as the separator, three rows gave one event and a double payment passed, and an inch mark refused the file. These are files-11 and files-20 again.

**Cause.** Their fix applied to tabs alone.

**Fix.** Bars are read as tabs are. The cost is that a quoted value with a bar below its first line is refused.

**Test.** `TestQuotesBetweenBars` failed without the fix. The tester's script now holds, and so does its control.
