# Marked events were off the screen

**Found by** a tester of the page (row 5). In a chain of 30 events the marked ones were out of view at 1,280 px, with no hint.

**Cause.** A history was drawn whole up to 40 events, however long its chain.

**Fix.** A chain of over 12 is drawn a window at a time, with the marked events.

**Test.** `TestLongKeyKeepsItsMarksAndItsPlaceInView`, case `marks`. It runs in Chromium, and failed without the fix.
