# Two tests failed now and then

**Found** by CI on a busy machine.

**`TestDamageIsRefusedByName`** flips a byte just past the place where its record should begin. Since the WAL vouches for its last write, an empty frame can come there first, and the byte was its padding.
The store was right to open. The test now has that frame written before it notes the place.

**`TestSlowFoldEndsOnABusyKey`** shows that a long fold is not begun again for ever while another node writes its key. It gave the fold 45 s, of which the sheer work takes 10 to 20, and it failed three times at load averages of 90 to 150.
So it measured the machine. The work has also grown by half since a search's memory is counted. The test now runs `rove check` on the same events meanwhile, and allows three times as long as that takes if this is over 45 s.
A reviewer agreed that the old test was wrong and that the new one catches a fold that never ends. It is looser in one way: a search that became slower would raise its own limit.
