# Two tests failed now and then

**Found** by CI on a busy machine.

**`TestDamageIsRefusedByName`** flips a byte just past the place where its record should begin. Since the WAL vouches for its last write, an empty frame can come there first, and the byte was its padding.
The store was right to open. The test now has that frame written before it notes the place.

**`TestSlowFoldEndsOnABusyKey`** shows that a long fold is not begun again for ever while another node writes its key. It gave the fold 45 s, of which the sheer work takes 10 to 20, and it failed three times at load averages of 90 to 150.
So it measured the machine. The work has also grown by half since a search's memory is counted.
For a while the test allowed three times as long as `rove check` took, which let a slower search raise its own limit. Now it counts: at most 1,000 events may overtake the slow one, where the 45 s allowed 2,250.
The simulator has a test of the same name, in which each pause of a search takes a fixed time. It demands at most two folds, and the acknowledgement within 2 s of the search's own time and within the 45 s.
Both fail if a long search does not keep its lease, and the second also if it gets one only after a whole fold. Neither bounds the speed of a search.
