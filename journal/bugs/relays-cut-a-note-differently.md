# Two relays cut a large note differently

Found by a tester of the clients, with a random program in four languages. `4e200e32` has it.

**How it showed.** With two relays and no fault, up to 135 of 4,500 releases after a large transaction were falsely violated, in five of seven runs.

**Cause.** A ticket's rows came in an order that depended on the rest of the backlog, and were cut into numbered pieces by that order. The cluster keeps the first copy of each piece, so some events were in none.

**Fix.** The function that cuts the rows first sorts them by their identity. Its pieces also have a new name, so that they never mix with those of an earlier relay.

**What lost, on paper.** An `ORDER BY` in the query leaves that mix. Relays of `4e200e32` still have the bug among themselves.

**Test.** `TestANoteIsCutTheSameWayInAnyOrderOfItsRows`.
