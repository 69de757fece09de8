# The one survivor never leads again after a restart

**Found** by a tester of the operator's tools, at `4e200e32`.

It had been recovered, and was restarted before another node joined. It then said that it needed one of its voters in reach, which was itself.

**Cause.** One restarted disk always counts as possibly old, and that is a majority of one.

**Tried, and undone.** A lone voter on its own disk went on after a grace, in a new era, as four of five do. That ended the hang. We had guessed that a group which had grown from such a disk would win when the two met.
A tester of the change showed the opposite. The survivor booted from a copy of that disk 15 s before four whole ones, its new era beat their majority, and an acknowledged rule was lost with no operator. That is worse than the hang, which a second `rove recover` ends.

**Fix, while the command runs.** `rove recover` waits up to two minutes for the shards to serve, which takes a second node. It now gives its word again if the last leader that it saw was the only voter, and that node has no leader any more. The tester's script holds. The command never does so for a larger group, which may only be cut off.

**No fix is possible once it has ended.** In one run the survivor restarts on its own disk. In another, the group has grown with machines that are now silent, and the survivor starts from a copy of its earlier disk. It has the same disk in both, and hears the same from empty newcomers and from its old fellows. The first needs it to lead, and in the second that loses acknowledged rules. The command has by then failed with "not finished", and the status asks for it again.

**Tests.** `TestRecoverRepeatsItsWordOnlyForALoneVoterThatRestarts`. `TestALoneSurvivorLeadsAgainAfterARestart` is expected to fail. `TestALoneSurvivorsOldDiskDoesNotOverruleTheGroupThatGrewFromIt` guards against that attempt.

**A second attempt** let a lone voter on its own disk lead at once and with no new era, so that a group which had grown from it would not be outranked. The hang ended, but the guard failed, since the old disk gave an index that the group had used to another view.
