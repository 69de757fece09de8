# One large key turned a restart into a loss

**Found** by a tester of the core (core-1). Among three nodes a holder restarted as announced, and one 20 KB key got an event meanwhile. One crash then gave `state_lost` to over 250 of 300 monitors.
A tester with recorded runs saw the other half (record-10): such a restart copied 16 MB of 40.

**Cause.** A hop of over 8 KiB needed two holders, so the leader had the absent one dropped at once. It came back as a spare, and [was wiped](returned-holder-is-wiped.md).

**Fix.** The leader logs such a state whole, once, with its pieces. The members that stand in for the holder then rebuild later states from their logs, and the log is not trimmed until every keeper has them.
Only a state of over 1 MiB still has a successor seated, and the absent holder keeps its seat until that one is whole.

**Rejected on paper.** Waiting for the restarting holder stalls the key for up to five minutes. Raising the 8 KiB sends every change whole, and only moves the cliff.

**Cost.** The first hop of a large key while a holder is away takes two commits, and sends its state to every acceptor.

**Tests.** In `TestHopsWithoutTheBackupOutliveTheHome` the events of 20 KB and 200 KB got no answer without the fix, since the test lets no copy through. `TestHolderThatReturnsDuringItsReplacementSavesTheShard` has the larger case, and `TestRestartBesideLargeKeysCopiesNothing` the restart.
The first script now loses 0 of 300 monitors, and the second copies 0 MB.

**Keys of over 1 MiB.** One event on such a key still had its whole shard copied. The view now marks that successor as interim, and the leader sends it only the huge keys that hops wait for.
The planner takes the role back once the shard is whole without it. It ends the mark, so that the copy goes on, when the grace is over or any other keeper has lost its tables.
That costs a field in each shard of the view. `TestRestartBesideAHugeKeyCopiesOnlyThatKey` failed without it, and `TestInterimSuccessorForAHugeKeyLosesNothing` has five faults meanwhile.
