# A slow reader lost its verdicts while later ones were withheld

**Found by** reading, as a lead of a tester of quorums, and then shown in the simulator. It has not been tried on real nodes. A reader was behind by more than the retention when a third node returned and could not catch up. The reader got none of its 22 verdicts, and a 410.

**Cause.** A home that withholds its newest verdicts ignored every read, also those that only renew a reader's hold. A hold lapses after 10 s.

**Fix.** It renews the hold of each reader that is behind, and still gives no answer.

**Test.** `TestASlowReaderKeepsItsVerdictsWhileLaterOnesAreWithheld` failed without it.
