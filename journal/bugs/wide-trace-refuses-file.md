# One very wide trace refused the file

**Found by** a tester of the files and commands (files-21). A span with 8,000 overlapping children had an end whose `after` passed the size of an event.

**Cause.** The error of one event ended the replay.

**Fix.** An event of a trace that is too large is sent as dropped, with a note. Its key is marked, and the rest is judged. Such a key is past the promised 1,000 sources anyway.

**Test.** The case `too wide` of `TestAFlawMarksItsTraceAndNoOther` got the refusal without the fix. The tester's script now holds, and so does its control.
