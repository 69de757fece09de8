# Slow followers took 5 MiB each

**Found by.** A tester of the system's limits.

**How it showed.** With 120 followers that read 40 KB a second, a node passed twice its `--memory` of 256 MiB within 7 s.

**Cause.** Each had two buffers of over 1 MiB, the pages that came after its feed had paused, and a whole page as decoded verdicts and as lines. Nothing bounded the sum.

**Fix.** The buffers of followers and listings draw on an eighth of `--memory`. Half of that goes to whoever needs it first, and half in equal shares, so that slow readers leave room for a quick one.
A feed asks for no more than its reader has room for, and a paused one drops the pages that don't fit, to read them again later. A reader with no room still gets 16 KiB at a time.
Pages are decoded 8 KiB at a time, so a cursor may now stand within one. The same node then took 139 MiB in a minute.

**Wrong guess.** Shares with no limit on their sum came to twice the budget, since early readers keep what they took while there were few.

**Cost.** A quick follower gets more and smaller writes. A listing still holds up to 512 KiB of lines beside the budget, and a node has 64 at most.

**Tests.** `TestSubscribersThatReadNothingPauseWithinTheBudget`, `TestACursorWithinAPageStandsAfterTheItemsThatWereReturned` and `TestAReaderWithNoRoomGetsNothingWhilePausedAndAllInTheEnd`.
