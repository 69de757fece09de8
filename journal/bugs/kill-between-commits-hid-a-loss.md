# A kill between two commits hid a broker's loss

**Found by.** The author of the cursors, who recorded it as open.

**How it showed.** A connector sent two records and was killed within a second. The broker lost just those. The next connector noted no break, and judged a key's next record as sure.

**Cause.** A cursor's landmarks were stored once a second, after their records had been sent.

**Fix.** Under `log`, no record is sent before the cluster has stored a landmark at or after it. A reader whose partition has gone to another sends no more polls.

**Other ways.** These lost on paper.
- Noting the landmark in the group's offsets is cheap. But a lone broker that loses power loses the end of those too.
- A log loses records only when its leader changes. So a cursor that was left open under another leader epoch could count as a break. But then a kill beside an ordinary election would make keys unsure for 30 days.

**Cost.** Each poll that brings records changes the view, so up to 20 times a second under light load in place of once. Records under `log` wait while the control group has no leader. A backlog of 100,000 records was read no slower, in one run each on a busy machine. A large cluster was not measured. Before format 5 there is nowhere to store a landmark first.

**Test.** `TestALossIsFoundAfterAKillBetweenTwoCommits` (internal/tools/connect).
