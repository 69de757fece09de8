# Events that an SDK had dropped left no mark

**Found by** a tester of the files and commands (files-5). A span said in `droppedEventsCount` that its SDK had thrown events away, and its key was judged as whole.

**Cause.** The field was not read.

**Fix.** The counts of dropped events, links and attributes mark the trace as a missing span does, and `--partial` judges it all the same. They are read in OTLP, for a span, its events and its resource, and as the tags and columns of the other formats.

**Test.** `TestAFlawMarksItsTraceAndNoOther` had no mark in six such cases without the fix. The tester's script now holds, and so does its control.
