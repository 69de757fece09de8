# After a restore, many long keys froze their homes again and again

**Found by** a tester of the fix for [one such key](reborn-key-freezes-home.md).

**How it showed.** Three nodes had 2,000 keys, each with 600 commits of verdicts, when a restore was declared. A body with one more trigger for each was not acknowledged in 90 s.
In a longer run, nodes were declared down 10 times. After a plain restart the body took 0.2 s.

**Cause.** A home read up to 1 MiB of a key's earlier verdicts at once, for any number of keys in one iteration. It was then declared down, and the next home began afresh.
A restore also had all those verdicts read for nothing. It leaves each monitor its state, and a state knows which of its instances have verdicts.

**Fix.** A monitor that a reset marks, but leaves its state, has the flag `Intact`, and its home reads nothing for it. The flag goes when the state is lost, or when the monitor takes verdicts over from a returning disk.
For other reborn monitors, a node has one budget for each tick. Beyond it, only 16 batches of a key are read at once. An offer of a returning disk has all its keys read, not just the first that must wait.

**Cost.** The header has one more flag, within format 3. A node reads about 25,000 batches a second, so keys that really lost their states may wait: with the budget alone, the body above took 25 s.
Past the 500,000 triggers that a node remembers, some are read again, and later bodies took 1.7 s.

**Tests.** `TestARestoredKeyNeedsNoReadingOfItsVerdicts`, `TestManyLongKeysThatLostTheirStatesAreReadInTurn`, `TestManyLongKeysAreHandedOverInFewOffers`,
`TestARestoredKeyThatThenLosesItsStateGetsNoVerdictTwice` and `TestAKeyThatKeptItsStateRepeatsNoVerdictThatWasHandedOver` each failed without their part.

**Rerun.** The body took 0.2 s, other keys waited up to 0.07 s, and no node was declared down.

**Failed attempt.** We had a home begin to read a monitor's verdicts when it gives the state up, and not at the next trigger. In the simulator, 500 keys waited 3.4 to 3.5 s with and without that, and we did not find out why.
It could not have helped much: a busy key's trigger comes at once, and what a home has read goes with it. It would also have slowed the marks, which are promised by a time.

**Still open.** `TestHundredsOfLongKeysThatLostTheirStatesWaitUnderASecond` is expected to fail for that wait.
