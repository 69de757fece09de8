# A successor gave up the second copy of a huge key

**Found** as a lead by a tester of the fixes for copies, who read the code. It was then shown in the simulator, and not on real processes, where the window is the few milliseconds that a view takes to arrive.

**How it showed.** A holder returned and was verified, so the view took its interim successor's role back. The holder's disk went in that moment, and a hop of a key over 1 MiB was acknowledged by the home and the successor.
The successor then took its old role. As a spare it cleared its tables, and as the witness it dropped the state at the key's next entry. The loss of the home alone now gave `state_lost`.

**Cause.** Only a holder with whole tables kept its states until every keeper had the new leader's first entry. A successor is not whole, but counts as the second copy of a key that was copied ahead.

**Fix.** Any member in a holder's role keeps its states that long, unless its new role needs a copy. Such a copy is read for the lesser role, and would pass for a whole one.

**Cost.** A successor keeps what it was sent a little longer.

**Test.** `TestSuccessorKeepsAHugeKeyWhileItsRoleIsTakenBack`, for the witness and for a spare. Both found the key inconclusive without the fix.
