# States that were given up might come back

**Recorded by the project** (R19), as a narrow window on paper in the first protocol. A holder that was seated again before a write-off had committed would keep states that the other holder lacked.

**Finding.** The window is closed, and we changed nothing. A write-off is no longer an entry: the witness gives its tables a new origin before it leads. Every append that lets a member begin following carries the leader's origin,
and a holder with another falls to the level of keys before it answers. So it never counts as a copy until it has been copied to, whichever of the two leads and whenever it is seated.

**Test.** `TestSeatedHolderKeepsNoStateThatWasWrittenOff`. The planted bug `late-holder-matches` takes the rule out, and the suite requires that the test then fails. There was no script.
