# A cut forgot the events of a `never` rule on trial

**Found by.** A tester of the operator's tools.

**How it showed.** A shadow rule fired, the key got 30,000 more events, and the trial ended. A new match with an old event gave no verdict and no mark.

**Cause.** A cut kept nothing for a `never` rule that had its verdict, and the end of the trial made it look again.

**Fix.** Such a rule is late on a key with a cut. Keeping its events instead would not have mended the keys that are already cut.

**Cost.** Any event that could end a match marks such a key.

**Tests.** `TestACutDuringATrialHidesNoLaterMatch`.
