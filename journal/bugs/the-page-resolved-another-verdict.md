# The page resolved another verdict than the chosen one

**Found** by a tester of the page, in Chromium on a real cluster.

**How it showed.** A trigger broke a live rule and a shadow rule. The user chose the shadow rule in the list, opened the row and resolved it. The panel had not asked for shadow verdicts, so it fell back to the live violation and resolved that. Four smaller faults were beside it:

- A lost answer read "Not resolved", though the resolution was stored.
- A cancelled resolution's late answer closed the next dialog.
- The dialog opened with the last outcome and note.
- A ticked row held the list, so somebody else's resolution was replaced unseen.

**Cause.** The list and the panel each decided whether to ask for shadow verdicts, and the dialog had one state for all its openings.

**Fix.** The panel asks as the list does, offers to resolve nothing but the chosen finding, and names the rule and the key. Each opening of the dialog starts afresh and has its own signal, which closing it aborts. Only a refusal reads "Not resolved". A held list asks again for the verdicts up to its newest, and draws those anew with their ticks. That costs one more search at each poll while a row is ticked.

**A wrong first fix.** It dropped each held row that the second search lacked. A tester saw up to 59 of 100 ticked rows vanish under 1,500 violations a second, since verdicts that became visible later had pushed them off that page. A row that lies past a full answer's end now stays as it was.

**Tests.** `browsertest/dialog_test.go`. `TestOpenVerdictsAreListedAndResolved` relied on the kept note, and now types it again.
