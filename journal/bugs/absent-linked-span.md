# A link to an absent span of another trace left no mark

**Found by** a tester of the files and commands (files-6). With `--case`, a span linked to one that sampling had left out, and `forbid` was satisfied where the whole file gives `violated`.

**Cause.** A span counted as missing only within one trace. That is right only when each trace is a key.

**Fix.** With `--case` any absent linked span marks. A flaw also passes along links, so a key that follows a broken trace is marked although none of its own events is in it.

**Test.** `TestAKeyIsMarkedForWhatItsLinksLack` failed for both without the fix. The tester's script now holds, and so does its control.
