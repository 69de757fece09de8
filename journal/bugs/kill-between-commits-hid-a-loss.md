# A kill between two commits hid a broker's loss

**Found by.** The author of the cursors, who recorded it as open.

**How it showed.** A connector sent two records and was killed within a second. The broker lost just those. The next connector noted no break, and judged a key's next record as sure.

**Cause.** A cursor's landmarks were stored once a second, after their records had been sent.

**A failed attempt.** Under `log`, no record was sent before the cluster had stored a landmark at or after it. That found the loss, but put the control group on every record's path.
- A tester paused two of three nodes for 3 s. Timely answers then reached no node that could note their arrival, and 60 of 60 were `overdue`. A pause of the leader alone did the same to answers within 0.15 s of their deadline.
- Each poll that brought records changed the view. With 500 to 1,000 partitions each node wrote 6 to 12 MB/s, against 1 to 2.

It was undone, since the new bug took one ordinary fault, and the old one takes two within a second. So the old one is open.

**Other ways.** These lost on paper.
- Noting the landmark in the group's offsets is cheap. But a lone broker that loses power loses the end of those too.
- A log loses records only when its leader changes. So a cursor that was left open under another leader epoch could count as a break. But then a kill beside an ordinary election would make keys unsure for 30 days.

**Test.** `TestALossIsFoundAfterAKillBetweenTwoCommits` (internal/tools/connect/kafka) is expected to fail.
