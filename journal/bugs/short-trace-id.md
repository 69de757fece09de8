# One trace under two spellings was two keys

**Found by** a tester of the files and commands (files-15). An id with and without its leading zeros gave two keys, and the first was judged as whole and `violated`.

**Cause.** Ids were compared as text.

**Fix.** `unifyIDs` compares hexadecimal ids by value, also with `0x` or in base64, and gives each the longest spelling in the file. Padding all to 32 digits would have renamed the keys of every file with short ids.

**Test.** `TestOneSpanCountsOnceHoweverItIsSpeltOrExported` failed without the fix. The tester's script now holds, and so does its control.
