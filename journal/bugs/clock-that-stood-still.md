# A late answer passed at a machine whose clock had stood still

**Seen** in the simulator. A machine was suspended for 5 s with its monotonic clock. An answer reached it before any heartbeat did, got a stamp from 5 s earlier, and passed although it was 2 s late.

**Cause.** A node's own clock gives only a lower bound on the time, and the stamp took it for the time.

**Options.**

- Have every stamp wait for the next heartbeat. That adds up to 100 ms to every verdict, and more in a large cluster.
- Look at the wall clock. It stands still too when a virtual machine is paused.
- Stamp at the home. A timely answer that is slow on its way would then be `overdue`.
- Use the home's time as an upper bound, and look closer only if the two bounds disagree about a deadline. This was chosen, since a commit that reaches its home before the deadline needs no check at all.

**Fix.** Past a deadline, the home refuses a commit or a delegation whose host's time is over 0.6 s behind. A slow message looks the same, so the grant carries the home's time, and the host tells the two apart: a message can't arrive before it was sent.
A host that is behind stamps the events with the home's time, and one that is not commits again and says that it has checked.
A node that hears the time first moves the stamps of all that it holds by the step, and has their senders try again. Rounds ignore the first arrivals in a lone node's word that is 0.6 s old.
The 0.6 s and an answer's slack of 0.25 s stay within the second that is promised. The grant's own delay adds to that.

**Cost.** One byte in a commit and in a grant. A commit that takes over 0.6 s to arrive, and then finds its deadline passed, is folded twice.
At first only a refusal carried the time. Over a link of 1.4 s the extra trip outlasted the sender, so a hop's own grant now has it too, if the deadline is under a minute away.

**A second case.** If the suspended machine is the key's home too, no other node sees the answer before it is in the log. Normally the home has been replaced by then, but with the control group down it was not, and the answer passed.
A follower could refuse the entry, but the next leader may adopt it from the old one's log. So a backup that hears no control group now pings its home five times a second, and takes over if only the other members answer. It keeps the lead until a control group can tell the home the time.
That was not enough: the woken home confirmed its own stamps, and the new home believed it. So a check now counts only with the home that made it.
If the shard has no quorum without the suspended machine, that time is an outage, which deadlines leave out.

**Test.** `TestALateAnswerDoesNotPassAtANodeWhoseClockHasStoodStill` suspends a host or the home for 1.5 to 5 s, with and without a cut afterwards.

A random run later found the reverse case: a home whose clock had jumped 0.77 s ahead gave a timely answer its own time, which made it `overdue`. The new stamp is now the home's time less 0.6 s, which is what a host that is never doubted may be behind.

## A standstill too short to be noticed

A reviewer of the tests found that the two allowances added up. A host may be 0.1 s behind without being doubted, and a stamp could be 0.25 s late. So after a standstill of 70 ms, an answer that was 0.27 s late passed.
A stamp may now be only 0.15 s late, so the sum is the promised 0.25 s. A lower threshold of doubt was not tried, since healthy clocks differ by up to 50 ms and a message's delay.
The cost is that answers which are 0.15 to 0.25 s late are `overdue`. Hosts of `4e200e32` keep the old slack. A grant's own delay still hides as much of a standstill.
The test is `TestAnAnswerThatIsSlightlyLateDoesNotPassAfterAShortStandstill`.

## A standstill behind a slow link (J10)

**Two attempts failed.** The host holds the home's time against its own at the grant's arrival, which gives the least that it can be behind. Both attempts took more, and both made `TestALateAnswerDoesNotPassAfterAStandstillBehindASlowLink` hold.

| The home's time is held against | What broke, of 24 tests of deadlines and standstills |
|---|---|
| the event's arrival, which is the most that the host can be behind | 8 tests of timely answers on slow or cut links, in 28 cases |
| the middle of the round trip, as NTP does | 4 of them, in 16 cases |

Each trades a late answer that passes for timely ones that are `overdue`, so both were undone.

**Why no estimate can do it.** In one run the host stands still for 0.5 s, and the link to it gets 0.5 s slower. In another it keeps running, and the link from it gets 0.5 s slower.
Every node sees the same messages at the same times of its own clock. An answer with one stamp is 0.4 s late in the first run, and 0.1 s early in the second. This holds while the link stays slow, and leaves only an `inconclusive` for both, which was not built.
