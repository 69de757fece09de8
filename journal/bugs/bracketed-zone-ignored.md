# A zone in brackets was ignored

**Found by** a tester of the files and commands (files-13, and a lead). `2026-01-31T14:30:00[America/New_York]` was read as UTC.

**Cause.** The brackets were discarded as a comment on the offset, also where there was no offset.

**Fix.** The zone is used where there is no offset. An unknown zone, or a time that it skipped or repeated, is refused. A number such as `2026013114`, which is both a date with an hour and a Unix time in 2034, is now refused too, until `--time-format` is given.

**Test.** `TestAZoneIsUsedOrAskedAbout` got the wrong instants without the fix. The tester's script now holds, and so does its control.
