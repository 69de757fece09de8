# Small faults of the page

**Found by** a tester of the page (row 9, and the smaller ones). A link to a finding that the key lacks silently showed another. Escape in the key filter closed the explanation. A long name was cut inside an emoji. The legend lacked the amber mark, and edges ran through labels.

**Cause.** Each was an omission in the drawing code. Names were cut by UTF-16 units.

**Fix.** A notice names the missing finding, Escape is left to the field, and names are cut between characters. The legend has the mark, and labels have a rim in the background's colour; those two have no test.

**Test.** The other cases of `TestLongKeyKeepsItsMarksAndItsPlaceInView`, and `TestANameIsNotCutInsideACharacter`. It runs in Chromium, and failed without the fix.
