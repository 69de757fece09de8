# A corrected clock vouched for its old stamps

**Seen** in the simulator, after reading [the vouchers' code](../a-late-commit-settles-no-earlier-try.md). A machine was suspended with its clock for 2 or 4 s, and then refused an answer that was a second late.
It wrote its letter before it heard the time, and the letter took 300 ms. The answer passed.

**Cause.** The writer judged its clock when the confirmation came. By then a heartbeat had corrected it, so the letter looked merely slow, though it had the old stamps.

**Fix.** A node vouches for no letter that it wrote before its clock last caught up. The test is `TestALateAnswerDoesNotPassOnceItsNodesClockHasCaughtUp`.

## Messages that went only once

Losing a voucher, or word of a late commit, gave a needless `overdue`. To have them confirmed would take two more kinds of message. Both can safely come twice, so they are now repeated at a letter's pace for up to 6 s.
Word is repeated only while the rounds show that its key is held from an earlier time, and takes about 19 bytes. Each later letter also has the last voucher, since its receiver forgets a doubted letter at the next.
We have not measured the repeats in a flood of late answers.

`TestAnArrivalCountsThoughLettersAreLost` loses each of the two. It also showed that a registrar which had appealed in vain did not appeal again when it learned a still earlier stamp. Now it does.
