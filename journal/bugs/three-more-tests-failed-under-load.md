# Three more tests failed once each under load

**Found** by two runs of CI that overlapped. None of the three repeated, so each cause comes from reading.

**`TestARefusedNoticeHoldsUpNoVerdictAndIsNotLost`** starts a forwarder just after another has ended, and the second delivered nothing. Other tests of that package start processes, and a child shares the cursor file's lock until it has begun its program.
So the second was probably refused. A forwarder now unlocks the file before it closes it. `TestACursorIsFreeOnceItsForwarderHasEnded` failed without that.

**`TestANodeThatWakesLateMarksNoKeyThatWasJudged`** found its key marked. We see two ways.

- The node looked for a pause and then took its events, so a pause between the two let stale ones in. It now takes them first. `TestAPostThatComesRightAfterAPauseIsStale` fails with the old order.
- The test posted just after it sent SIGSTOP, when the node's threads may still run. It now waits until the others take the node for down.

The second shows what is left of that bug: a commit that a host has already made, and that reaches the home only after its key has expired, marks the key `expired`. A tester had seen that on real nodes, with a cut of 5.5 s and a retention of 2 s. It has [since been fixed](commit-outwaits-its-key.md).

**`TestSecondNodeTakesWhatIsLate`** needs its first stream to be thawed within the second that a client gives a silent node. Under the race detector it spent that time on escaping 300,000 NUL bytes of an event that is only there to be too large. They are letters now.
