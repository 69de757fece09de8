# The one survivor never leads again after a restart

**Found** by a tester of the operator's tools, at `4e200e32`.

It had been recovered, and was restarted before another node joined. It then said that it needed one of its voters in reach, which was itself.

**Cause.** One restarted disk always counts as possibly old, and that is a majority of one.

**Tried, and undone.** A lone voter on its own disk went on after a grace, in a new era, as four of five do. That ended the hang. We had guessed that a group which had grown from such a disk would win when the two met.
A tester of the change showed the opposite. The survivor booted from a copy of that disk 15 s before four whole ones, its new era beat their majority, and an acknowledged rule was lost with no operator. That is worse than the hang, which a second `rove recover` ends.

**Still open.** A safe fix must learn from another machine that the group never grew, or let the longer history win.

**Tests.** `TestALoneSurvivorLeadsAgainAfterARestart` is expected to fail. `TestALoneSurvivorsOldDiskDoesNotOverruleTheGroupThatGrewFromIt` guards against that attempt.
