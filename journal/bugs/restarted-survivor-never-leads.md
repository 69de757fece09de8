# The one survivor never led again after a restart

**Found** by a tester of the operator's tools, at `4e200e32`.

It had been recovered, and was restarted before another node joined. It then said that it needed one of its voters in reach, which was itself.

**Cause.** One restarted disk always counts as possibly old, and that is a majority of one.

**Fix.** A lone voter on its own disk goes on after 10 s, in a new era, as four of five do. If the disk is old and the group has grown, a seed or a caller shows that in those 10 s, or the fork is found when they meet.

**Test.** `TestALoneSurvivorLeadsAgainAfterARestart`.
