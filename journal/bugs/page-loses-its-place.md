# A new event threw the reader back to the end

**Found by** a tester of the page (row 6). Paging back and selecting an event were undone by the key's next event.

**Cause.** Each drawing began from the finding.

**Fix.** The chosen window and event are kept until another key or finding is chosen.

**Test.** `TestLongKeyKeepsItsMarksAndItsPlaceInView`, case `place`. It runs in Chromium, and failed without the fix.
