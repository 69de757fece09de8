# An old library reported a drop after many transactions' exports

**Found by.** A tester of the clients, before any release had it.

**How it showed.** A consumer with the Go library of `bb9736ec` absorbed ten exports in one flow. Its verdicts were right, but `Close` said that events were dropped.

**Cause.** [An export's references](export-blinded-old-libraries.md) lie in a clock with no entity. That library narrows any wide clock with a silent join, and the node refused this one.

**Fix.** A node acknowledges that join and ignores it, since it is no event of the program.

**Cost.** None is known. Such a library still passes on no event that a transaction wrote after its export.

**Test.** `TestAnOldLibrarysJoinOfExportedReferencesIsNoDrop`.
