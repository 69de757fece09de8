# One key's long logs, read one after the other, give `limit` (open)

**Found** by a tester of compatibility.

**How it shows.** `rove check` reads 11,000 orders and then 11,000 shipments that each follow one. It gives `limit` for 999, and `bb9736ec` judged all.

**Cause.** The third cut comes at 20,000 events and folds the first 10,000, however much room the state has.

**First attempt.** Cuts went on, but folded nothing while the key had under 40,000 events and a small state. `retireSources` then panicked in `TestALongKeyFindsItsRetiredSourcesInTheArchive`. Sources seem to need their steps to age with them.

**Second attempt.** The third cut waited until 40,000 events, while the state, the pieces and the open instances used under a quarter of their room. Two logs of 11,000, 19,000 and 21,000 events each were then judged whole. That could leave more facts than the 46,000 that fit, so we ran the monitor's short tests with 35,000. Only `TestGoldenStatesAndVerdicts` broke, since the states of format 4 changed.

We left it out. It only moves the threshold of a limit that the contract allows, and one later cut folds 20,000 events in place of 5,000, whose memory we did not measure. To go on, keep it out of format 4 and measure that cut.

**Test.** `TestOneLongLogAfterAnotherIsJudgedWhole` is expected to fail.
