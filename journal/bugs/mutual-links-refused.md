# Spans that link to each other refused the file

**Found by** a tester of the files and commands (files-17, and a lead). Pub/Sub clients link a batch and its messages both ways, and no flag helped.

**Cause.** Each link ordered two starts, although a link may be added to a span that is running. Any circle was an error of the whole file.

**Fix.** Where their common clock shows that the linked span began later, the link orders the end and not the start. A circle that is left marks its trace.

**Left as it is.** Between two processes a late link can't be told from a skewed clock, so it still ordered the start. That was [a bug of its own](late-link-ordered-earlier-work.md).

**Test.** `TestALinkThatWasAddedLaterOrdersTheEnd` and `TestAFlawMarksItsTraceAndNoOther` got the refusal without the fix. They replace two cases of `TestTroubleInTracesIsNamed` that demanded it. The tester's script now holds, and so does its control.
