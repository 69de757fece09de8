# A failed replay passed through any pipe but standard input

**Found by** a second tester of the files. After a wrong flag of `rove replay`, `rove check` exited 0 with process substitution, with `/dev/stdin`, and with `gzip` in between.

**Cause.** The fix of files-3 tested for the name `-`, and looked at the bytes before they were unzipped.

**Fix.** Any pipe is refused if it is empty once unzipped. An empty file is still fine.

**Test.** `TestAnEmptyPipeFailsUnderAnyName` failed without the fix. The tester's script now holds, and so does its control.
